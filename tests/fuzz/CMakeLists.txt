# One executable for each NAME_fuzzer.cc. Other presets compile them without linking, so that they
# stay up to date.
file(GLOB fuzzer_sources CONFIGURE_DEPENDS *_fuzzer.cc)
add_custom_target(fuzzers)
foreach(source ${fuzzer_sources})
  cmake_path(GET source STEM name)
  if(CHAINKEEPER_FUZZ)
    add_executable(${name} ${source})
    target_link_options(${name} PRIVATE -fsanitize=fuzzer)
    add_dependencies(fuzzers ${name})
  else()
    add_library(${name} OBJECT ${source})
    set_target_properties(${name} PROPERTIES OPTIMIZE_DEPENDENCIES ON)
  endif()
  target_link_libraries(${name} PRIVATE chainkeeper_test_include chainkeeper_cli chainkeeper_testing
    chainkeeper_functions)
endforeach()

add_executable(ids_cost_search EXCLUDE_FROM_ALL ids_cost/ids_cost_search.cc)
target_link_libraries(ids_cost_search PRIVATE chainkeeper_test_include chainkeeper_cli
  chainkeeper_testing chainkeeper_functions PkgConfig::jemalloc)
