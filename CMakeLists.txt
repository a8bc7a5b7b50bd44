cmake_minimum_required(VERSION 3.25)
project(kestrel VERSION 0.5.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "" FORCE)
endif()
# Assertions guard the invariants behind the promises, so a release keeps them.
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1")
add_compile_options(-Wall -Wextra -Wshadow -Wno-missing-field-initializers)

# Reading the headers is most of a file's cost, so files are compiled in batches (journal/builds.md).
option(CMAKE_UNITY_BUILD "Compile several files as one" ON)
set(CMAKE_UNITY_BUILD_BATCH_SIZE 16 CACHE STRING "The most files in a batch")

option(KESTREL_TESTS "Build the tests and benchmarks" ON)
option(KESTREL_SANITIZE "Build with AddressSanitizer and UndefinedBehaviorSanitizer" OFF)
if(KESTREL_SANITIZE)
  # The vptr check needs a spare file descriptor, and some tests leave none.
  add_compile_options(-O1 -fsanitize=address,undefined -fno-sanitize=vptr -fno-sanitize-recover=all)
  # With sanitizers, g++ 12 warns falsely inside <regex>.
  add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)
  add_compile_definitions(_GLIBCXX_ASSERTIONS)
  add_link_options(-fsanitize=address,undefined)
endif()
option(KESTREL_SANITIZE_THREADS "Build with ThreadSanitizer" OFF)
if(KESTREL_SANITIZE_THREADS)
  add_compile_options(-O1 -fsanitize=thread)
  add_link_options(-fsanitize=thread)
endif()

find_package(Boost 1.81 REQUIRED)
find_package(fmt REQUIRED)
find_package(Threads REQUIRED)

# Every .cpp file in the calling folder, but main.cpp, becomes the library kestrel_NAME.
function(kestrel_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  add_library(kestrel_${name} STATIC ${sources})
  target_include_directories(kestrel_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(kestrel_${name} PUBLIC ${ARGN})
endfunction()

# Each shared C++ library costs every process dirty pages and start-up time (journal/linking.md).
function(link_for_quick_start program)
  if(NOT KESTREL_SANITIZE AND NOT KESTREL_SANITIZE_THREADS)
    target_link_options(${program} PRIVATE -static-libstdc++ -static-libgcc
                        LINKER:--as-needed,--gc-sections,-z,pack-relative-relocs,-z,now)
  endif()
endfunction()

# Each subfolder with a CMakeLists.txt is one part of the build.
function(add_subdirectories_of folder)
  file(GLOB lists CONFIGURE_DEPENDS ${folder}/*/CMakeLists.txt)
  foreach(list IN LISTS lists)
    cmake_path(GET list PARENT_PATH part)
    add_subdirectory(${part})
  endforeach()
endfunction()

add_subdirectories_of(src/core)
add_subdirectories_of(src/shell)
add_subdirectory(src/lab)
add_subdirectory(packaging)
if(KESTREL_TESTS)
  enable_testing()
  find_package(GTest REQUIRED)
  add_subdirectories_of(tests)
  add_subdirectories_of(bench)
endif()
