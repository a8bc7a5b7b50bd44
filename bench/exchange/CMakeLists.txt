find_package(CLI11 REQUIRED)

add_executable(bench-speakers speakers.cpp member.cpp digests.cpp)
target_link_libraries(bench-speakers kestrel_bench CLI11::CLI11)
