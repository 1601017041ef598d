add_test_program(mail tandemfs_cluster_fixture)
target_sources(mail_test PRIVATE mail_client.cc mail_server.cc)
