# What `cmake --install` installs, and so the content of the Debian package.
include(GNUInstallDirs)

function(add_man_page document name section summary)
  set(source ${PROJECT_SOURCE_DIR}/docs/${document})
  set(page ${CMAKE_CURRENT_BINARY_DIR}/${name}.${section})
  add_custom_command(OUTPUT ${page} DEPENDS ${source} make-man-page VERBATIM
                     COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/make-man-page ${source} ${page} ${summary})
  add_custom_target(man_${name} DEPENDS ${page})
  add_dependencies(tandemfs man_${name})
  install(FILES ${page} DESTINATION ${CMAKE_INSTALL_MANDIR}/man${section})
endfunction()

add_man_page(command-line.md tandemfs 8 "shared-disk cluster filesystem")
add_man_page(fstab.md mount.tandemfs 8 "mount and unmount a tandemfs volume")
add_man_page(deployment.md tandemfs-deployment 7 "install a cluster on several machines")
add_man_page(standby.md tandemfs-standby 7 "automatic failover of the block server")
add_man_page(library.md libtandemfs 3 "store, read and remove whole files")
install(FILES mount.fuse.tandemfs.8 umount.fuse.tandemfs.8 DESTINATION ${CMAKE_INSTALL_MANDIR}/man8)

install(TARGETS tandemfs DESTINATION bin)
# mount(8) runs mount.fuse.tandemfs for a remount without an fstab entry.
install(PROGRAMS mount.tandemfs mount.fuse.tandemfs umount.fuse.tandemfs DESTINATION sbin)
install(DIRECTORY systemd/ DESTINATION lib/systemd/system)
install(DIRECTORY monitoring DESTINATION ${CMAKE_INSTALL_DATADIR}/tandemfs)
install(FILES cluster.toml DESTINATION ${CMAKE_INSTALL_DOCDIR}/examples)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ DESTINATION ${CMAKE_INSTALL_DOCDIR})
install(FILES ${PROJECT_SOURCE_DIR}/README.md DESTINATION ${CMAKE_INSTALL_DOCDIR})
