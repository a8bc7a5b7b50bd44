add_library(fork_safe_allocation OBJECT fork_safe_allocation.cpp)
if(KESTREL_SANITIZE)
  target_sources(kestreld PRIVATE $<TARGET_OBJECTS:fork_safe_allocation>)
endif()

add_executable(sanitizer_tests fork_safe_allocation_test.cpp)
target_link_libraries(sanitizer_tests fork_safe_allocation GTest::gtest_main)
add_test(NAME sanitizer COMMAND sanitizer_tests)
