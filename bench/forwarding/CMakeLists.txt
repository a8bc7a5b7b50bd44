find_package(CLI11 REQUIRED)

add_executable(bench-probe probe.cpp)
target_link_libraries(bench-probe kestrel_io CLI11::CLI11)

add_executable(bench-bare-writer bare_writer.cpp)
target_link_libraries(bench-bare-writer kestrel_io mnl CLI11::CLI11)
