find_package(CLI11 REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS exchange.cpp world/*.cpp model/*.cpp pacing/*.cpp campaign/*.cpp)
add_library(kestrel_sim STATIC ${sources})
target_include_directories(kestrel_sim PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(kestrel_sim PUBLIC kestrel_router kestrel_config_file)

add_executable(kestrel-sim main.cpp study/corners.cpp study/study.cpp)
target_link_libraries(kestrel-sim kestrel_sim kestrel_lab CLI11::CLI11)
foreach(first RANGE 1 300 50)
  add_test(NAME sim_seeds_${first} COMMAND kestrel-sim campaign --first ${first} --seeds 50)
endforeach()
foreach(first RANGE 1 12 2)
  add_test(NAME sim_storms_${first} COMMAND kestrel-sim campaign --storms --first ${first} --seeds 2)
endforeach()
foreach(first RANGE 1 6 2)
  add_test(NAME sim_behind_${first}
           COMMAND kestrel-sim campaign --storms --behind --first ${first} --seeds 2)
endforeach()
foreach(first RANGE 1 250 50)
  add_test(NAME sim_features_${first}
           COMMAND kestrel-sim campaign --features --first ${first} --seeds 50)
endforeach()
foreach(first RANGE 1 150 30)
  add_test(NAME sim_route_server_${first}
           COMMAND kestrel-sim campaign --route-server --first ${first} --seeds 30)
endforeach()
foreach(first RANGE 1 60 20)
  add_test(NAME sim_liars_${first}
           COMMAND kestrel-sim campaign --liars --compare --first ${first} --seeds 20)
endforeach()
foreach(seed 1 2 3 4 322)
  add_test(NAME sim_reloads_${seed} COMMAND kestrel-sim campaign --reloads --first ${seed})
  add_test(NAME sim_reloads_route_server_${seed}
           COMMAND kestrel-sim campaign --reloads --route-server --first ${seed})
  set_tests_properties(sim_reloads_${seed} sim_reloads_route_server_${seed} PROPERTIES COST 200)
endforeach()
foreach(first RANGE 1 120 30)
  add_test(NAME sim_overlaps_${first}
           COMMAND kestrel-sim campaign --overlaps --features --first ${first} --seeds 30)
endforeach()
add_test(NAME sim_meds COMMAND kestrel-sim campaign --meds --seeds 40)
# Lone changes that stay owed, and new routes that wait for a new import policy.
add_test(NAME sim_lone_changes
         COMMAND kestrel-sim campaign --overlaps --compare --first 1305110015 --seeds 1)
add_test(NAME sim_import_policy COMMAND kestrel-sim campaign --first 1310000012 --seeds 1)
# A route whose session has ended, and two changes before the sweep.
add_test(NAME sim_detour_before_the_sweep
         COMMAND kestrel-sim campaign --route-server --first 9000004939)
# A neighbor on a suspect link that has yet to be sent the last backup.
add_test(NAME sim_detour_after_a_loss COMMAND kestrel-sim campaign --first 9000019806)
# A detour that ends up behind a route server, at the lower AS.
add_test(NAME sim_detour_to_a_route_server
         COMMAND kestrel-sim campaign --route-server --first 9000036348)
# A prefix gets a second catalog during a sweep, and the kernel must hear of its backup.
add_test(NAME sim_twin_during_a_sweep COMMAND kestrel-sim campaign --first 9000025407)
# End-of-RIB waits with the new routes for the detours of a drain.
add_test(NAME sim_end_of_rib_after_detours
         COMMAND kestrel-sim campaign --overlaps --first 9000064988)
# A colleague whose session has just ended is no reason for a detour.
add_test(NAME sim_detour_for_a_lost_colleague COMMAND kestrel-sim campaign --first 9000068730)
# Bugs 259 and 350. Disabled, since a change in timing would make them pass by chance.
add_test(NAME sim_backup_after_a_pause COMMAND kestrel-sim campaign --first 9000072614)
add_test(NAME sim_equal_backup_lost COMMAND kestrel-sim campaign --overlaps --first 9000019604)
set_tests_properties(sim_backup_after_a_pause sim_equal_backup_lost PROPERTIES DISABLED TRUE)
add_test(NAME sim_study COMMAND kestrel-sim study --routers 100 --trials 3)
add_test(NAME sim_corners COMMAND kestrel-sim corners --trials 1)

file(GLOB stories CONFIGURE_DEPENDS stories/*.cpp)
add_executable(sim_tests ${stories})
set_target_properties(sim_tests PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
target_link_libraries(sim_tests kestrel_sim GTest::gmock_main)
# In shards, since under the sanitizers a few stories take minutes.
foreach(shard RANGE 7)
  add_test(NAME sim_stories_${shard} COMMAND sim_tests)
  set_tests_properties(sim_stories_${shard} PROPERTIES
                       ENVIRONMENT "GTEST_TOTAL_SHARDS=8;GTEST_SHARD_INDEX=${shard}")
endforeach()
