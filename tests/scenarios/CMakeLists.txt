chainkeeper_add_python_tests()

add_executable(chainkeeper_defective defective_program.cc)
target_link_libraries(chainkeeper_defective PRIVATE chainkeeper_program)

foreach(build 1 2 3)
  add_executable(chainkeeper_marker_${build} marker_program.cc)
  target_compile_definitions(chainkeeper_marker_${build} PRIVATE MARKER_BUILD=${build})
  target_link_libraries(chainkeeper_marker_${build} PRIVATE chainkeeper_program)
endforeach()
