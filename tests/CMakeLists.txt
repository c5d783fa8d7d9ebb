find_package(GTest REQUIRED)
include(GoogleTest)

add_custom_target(unit_tests)  # All that the labels `unit` and `simulation` need.

add_library(chainkeeper_test_include INTERFACE)
target_include_directories(chainkeeper_test_include INTERFACE ${CMAKE_CURRENT_SOURCE_DIR})
chainkeeper_add_module(test_support support chainkeeper_test_include chainkeeper_base GTest::gmock)

foreach(module api base packet config state net disk raft protocol store instance edge gateway collector
    export monitoring cli)
  chainkeeper_add_test(${module} unit/${module} chainkeeper_${module})
endforeach()
# For SteppingClock.
target_link_options(net_test PRIVATE LINKER:--wrap=_ZNSt6chrono3_V212steady_clock3nowEv)

foreach(module runtime testing nat scan_detector rate_limiter ids verify traffic bench radius)
  chainkeeper_add_test(${module} unit/${module} chainkeeper_${module} chainkeeper_testing
    chainkeeper_functions)
endforeach()

target_link_libraries(ids_test PRIVATE chainkeeper_traffic)
target_compile_definitions(ids_test PRIVATE
  SUITE_EXCEPTIONS_PATH="${CMAKE_CURRENT_SOURCE_DIR}/unit/ids/suite_exceptions.txt")
target_link_libraries(monitoring_test PRIVATE PkgConfig::httplib)
target_link_libraries(cli_test PRIVATE PkgConfig::httplib)
target_link_libraries(scan_detector_test PRIVATE chainkeeper_traffic)
target_link_libraries(radius_test PRIVATE chainkeeper_collector chainkeeper_launcher)
target_link_libraries(export_test PRIVATE chainkeeper_launcher)
target_link_libraries(traffic_test PRIVATE chainkeeper_launcher)
target_link_libraries(collector_test PRIVATE chainkeeper_launcher chainkeeper_store)

chainkeeper_add_test(format unit/format chainkeeper_cli)
target_compile_definitions(format_test PRIVATE SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")

add_subdirectory(cluster)
foreach(module control launcher)
  chainkeeper_add_test(${module} unit/${module} chainkeeper_cluster_support chainkeeper_store
    chainkeeper_instance chainkeeper_functions)
endforeach()
add_subdirectory(blackbox)
add_subdirectory(scenarios)
add_subdirectory(network)
add_subdirectory(known_issues)
add_subdirectory(sdk)
add_subdirectory(monitoring)
add_subdirectory(fuzz)
add_subdirectory(simulation)
add_subdirectory(next_release)
