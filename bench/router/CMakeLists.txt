find_package(CLI11 REQUIRED)
find_package(ZLIB REQUIRED)

kestrel_library(bench kestrel_lab ZLIB::ZLIB)
target_include_directories(kestrel_bench PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})

add_executable(kestrel-bench main.cpp)
target_link_libraries(kestrel-bench kestrel_bench CLI11::CLI11)
add_test(NAME bench_smoke COMMAND kestrel-bench --ceiling --kestrel $<TARGET_FILE:kestreld>
                                  --scale 0.01 transfer border ipv6 internal inner unshared
                                  originated route-server route-server-filtered)
