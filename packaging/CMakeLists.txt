# What `cmake --install` lays out, and the Debian package that CPack makes of it.
include(GNUInstallDirs)

install(TARGETS kestreld kestrelctl kestrel-lab kestrel-lg)
configure_file(../tools/kestrel_members.py ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/kestrel-members COPYONLY)
install(PROGRAMS ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/kestrel-members TYPE BIN)
install(FILES systemd/kestrel.service systemd/kestrel-lg.service DESTINATION lib/systemd/system)
install(FILES systemd/sysusers.conf DESTINATION lib/sysusers.d RENAME kestrel.conf)

# The pages quote the programs' help, so they are written only once those are built.
set(pages ${CMAKE_CURRENT_BINARY_DIR}/man)
install(CODE "execute_process(COMMAND_ERROR_IS_FATAL ANY COMMAND
  \"${CMAKE_CURRENT_SOURCE_DIR}/man/render\" \"${CMAKE_RUNTIME_OUTPUT_DIRECTORY}\" \"${pages}\")")
install(DIRECTORY ${pages}/ TYPE MAN)
install(CODE "file(REMOVE_RECURSE \"${pages}\")")
foreach(program kestreld kestrelctl kestrel-lab)
  install(FILES completion.bash RENAME ${program}
          DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions)
endforeach()

set(manual ${CMAKE_CURRENT_BINARY_DIR}/manual)
install(CODE "execute_process(COMMAND_ERROR_IS_FATAL ANY COMMAND
  \"${CMAKE_CURRENT_SOURCE_DIR}/manual.sh\" \"${manual}\")")
install(DIRECTORY ${manual}/ TYPE DOC)
install(CODE "file(REMOVE_RECURSE \"${manual}\")")
install(FILES ../LICENSE TYPE DOC RENAME copyright)
# These libraries are compiled into the programs, so their notices go with them.
foreach(library libcli11 libfmt libtomlplusplus libxxhash nlohmann-json3)
  install(FILES /usr/share/doc/${library}-dev/copyright TYPE DOC RENAME copyright.${library} OPTIONAL)
endforeach()
install(DIRECTORY ../examples TYPE DOC)
install(DIRECTORY ../scenarios monitoring wireshark DESTINATION ${CMAKE_INSTALL_DATADIR}/kestrel)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_DIRECTORY ${CMAKE_BINARY_DIR})
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The Kestrel authors")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "BGP-4 routing daemon that converges quickly")
set(CPACK_PACKAGE_DESCRIPTION
    "Kestrel keeps a full routing table converged across a mesh of networks while
members fail and return. The package holds the daemon, its control tool, and
a lab that starts, disturbs and checks a whole exchange on one machine.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "iproute2, libnftnl11, nftables, systemd | systemd-sysusers")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "bgpq4, bird2, python3")
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA CONFIGURE_DEPENDS debian/*)
include(CPack)
