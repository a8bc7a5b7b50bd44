find_package(CLI11 REQUIRED)

add_executable(bench-neighbors main.cpp connections.cpp expectation.cpp held_routes.cpp model.cpp
                               updates.cpp)
target_link_libraries(bench-neighbors kestrel_bench CLI11::CLI11)
