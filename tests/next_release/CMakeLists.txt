# The next release, as far as upgrades are concerned: protocol 9, with the message field, log entry
# and snapshot field that CHAINKEEPER_NEXT_RELEASE adds to the sources. These objects replace the
# members of the ordinary libraries, so they must include every user of the changed types.
if(CHAINKEEPER_SANITIZE OR CMAKE_UNITY_BUILD)
  return()
endif()

function(chainkeeper_add_next_objects name)
  add_library(${name} OBJECT ${ARGN})
  target_link_libraries(${name} PUBLIC chainkeeper_program chainkeeper_test_include)
  target_compile_definitions(${name} PUBLIC CHAINKEEPER_NEXT_RELEASE)
  target_compile_options(${name} PUBLIC -O1 -g0)
  set_target_properties(${name} PROPERTIES UNITY_BUILD ON UNITY_BUILD_BATCH_SIZE 20)
endfunction()

set(source_directory ${PROJECT_SOURCE_DIR}/src)
file(GLOB_RECURSE store_sources CONFIGURE_DEPENDS ${source_directory}/store/*.cc)
file(GLOB instance_sources CONFIGURE_DEPENDS ${source_directory}/instance/*.cc)
file(GLOB simulation_sources CONFIGURE_DEPENDS ../simulation/*.cc)
chainkeeper_add_next_objects(next_store ${store_sources})
chainkeeper_add_next_objects(next_instance ${instance_sources}
  ${source_directory}/base/protocol_version.cc)
chainkeeper_add_next_objects(next_simulation ${simulation_sources})

add_executable(chainkeeper_tally tally_program.cc)
target_link_libraries(chainkeeper_tally PRIVATE chainkeeper_program)
add_executable(chainkeeper_tally_next tally_program.cc ${source_directory}/cli/node_commands.cc)
target_link_libraries(chainkeeper_tally_next PRIVATE next_store next_instance)
foreach(program chainkeeper_tally chainkeeper_tally_next)
  target_link_options(${program} PRIVATE -s)  # Every host of a test keeps a copy.
endforeach()

add_executable(mixed_version_test mixed_version_test.cc)
target_link_libraries(mixed_version_test PRIVATE next_store next_instance next_simulation
  GTest::gmock_main)
add_executable(previous_version_test mixed_version_test.cc)
target_link_libraries(previous_version_test PRIVATE chainkeeper_simulation GTest::gmock_main)
foreach(test mixed_version_test previous_version_test)
  add_dependencies(unit_tests ${test})
  add_test(NAME ${test} COMMAND ${test})
  set_tests_properties(${test} PROPERTIES TIMEOUT 900 COST 100 LABELS simulation)
endforeach()
