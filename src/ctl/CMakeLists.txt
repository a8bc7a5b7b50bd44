kestrel_library(ctl fmt::fmt)
add_executable(kestrelctl main.cpp)
target_compile_definitions(kestrelctl PRIVATE KESTREL_VERSION="${PROJECT_VERSION}")
target_link_libraries(kestrelctl kestrel_ctl)
