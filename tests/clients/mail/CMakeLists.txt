add_test_program(mail tandemfs_cluster_fixture)
target_sources(mail_test PRIVATE mail_client.cc mail_server.cc)
target_compile_definitions(mail_test
                           PRIVATE DEPLOYMENT_GUIDE="${PROJECT_SOURCE_DIR}/docs/deployment.md"
                                   DOCUMENT_DIRECTORY="${PROJECT_SOURCE_DIR}/docs")
