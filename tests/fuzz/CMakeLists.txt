# Each .cpp file is one libFuzzer target. Every build compiles them; `make fuzz` links and runs them.
option(KESTREL_FUZZ "Link the fuzzers; needs clang and -fsanitize=fuzzer-no-link" OFF)
set(KESTREL_FUZZ_SECONDS 10 CACHE STRING "How long each fuzzer runs")

add_custom_target(fuzzers)
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
foreach(source IN LISTS sources)
  cmake_path(GET source STEM name)
  if(KESTREL_FUZZ)
    add_executable(fuzz_${name} ${source})
    target_link_options(fuzz_${name} PRIVATE -fsanitize=fuzzer)
    add_dependencies(fuzzers fuzz_${name})
    file(MAKE_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/corpus/${name})
    add_test(NAME fuzz_${name}
             COMMAND fuzz_${name} -max_total_time=${KESTREL_FUZZ_SECONDS} -max_len=8192 -timeout=30
                     corpus/${name} ${CMAKE_CURRENT_SOURCE_DIR}/seeds/${name})
  else()
    add_library(fuzz_${name} OBJECT ${source})
  endif()
  target_include_directories(fuzz_${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(fuzz_${name} PRIVATE kestrel_control kestrel_rpki kestrel_bfd)
endforeach()
target_link_libraries(fuzz_as_graph PRIVATE kestrel_lab)
