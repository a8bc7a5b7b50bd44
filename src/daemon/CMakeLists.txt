kestrel_library(daemon kestrel_router kestrel_config kestrel_rpki kestrel_io)
add_executable(kestreld main.cpp)
target_compile_definitions(kestreld PRIVATE KESTREL_VERSION="${PROJECT_VERSION}")
target_link_libraries(kestreld kestrel_daemon)
