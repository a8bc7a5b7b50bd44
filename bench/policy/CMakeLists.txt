add_executable(policy-bench main.cpp)
set_target_properties(policy-bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bench)
target_link_libraries(policy-bench kestrel_config_file)
