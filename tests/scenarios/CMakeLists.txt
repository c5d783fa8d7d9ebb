chainkeeper_add_python_tests()
# The start of its 96 nodes would stall other tests.
set_tests_properties(saturation_test.test_gateway_forwards_a_low_rate_to_816_partitions_on_two_cpus
  PROPERTIES RUN_SERIAL ON LABELS exclusive)
# Its moves have 15 s, which the penalty of an instance that waits for a CPU can outlast.
set_tests_properties(operator_test.test_scale_out PROPERTIES RUN_SERIAL ON LABELS exclusive)

add_executable(chainkeeper_defective defective_program.cc)
target_link_libraries(chainkeeper_defective PRIVATE chainkeeper_program)

foreach(build 1 2 3)
  add_executable(chainkeeper_marker_${build} marker_program.cc)
  target_compile_definitions(chainkeeper_marker_${build} PRIVATE MARKER_BUILD=${build})
  target_link_libraries(chainkeeper_marker_${build} PRIVATE chainkeeper_program)
endforeach()
