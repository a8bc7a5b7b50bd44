kestrel_library(daemon kestrel_router kestrel_bfd kestrel_kernel kestrel_config kestrel_control kestrel_rpki kestrel_io)
add_executable(kestreld main.cpp)
target_compile_definitions(kestreld PRIVATE KESTREL_VERSION="${PROJECT_VERSION}")
target_link_libraries(kestreld kestrel_daemon)

# An exchange runs thousands of copies, and each shared C++ library costs every one of them dirty
# pages and start-up time (journal/linking.md).
if(NOT KESTREL_SANITIZE)
  target_link_options(kestreld PRIVATE -static-libstdc++ -static-libgcc
                      LINKER:--as-needed,--gc-sections,-z,pack-relative-relocs,-z,now)
endif()
