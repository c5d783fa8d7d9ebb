# Tests that run the `chainkeeper` program, and so start real processes on loopback ports.

chainkeeper_add_module(cluster_support support chainkeeper_test_support chainkeeper_launcher
  chainkeeper_traffic)
target_compile_definitions(chainkeeper_cluster_support PUBLIC
  CHAINKEEPER_PROGRAM="$<TARGET_FILE:chainkeeper>" CHAINKEEPER_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
add_dependencies(chainkeeper_cluster_support chainkeeper)

chainkeeper_add_test(cluster . chainkeeper_cluster_support)

foreach(mode tun vxlan xdp-vxlan xdp-ethernet)
  add_test(NAME GatewayDemo.${mode} COMMAND ${PROJECT_SOURCE_DIR}/scripts/gateway-demo ${mode})
  set_tests_properties(GatewayDemo.${mode} PROPERTIES ENVIRONMENT CHAINKEEPER=$<TARGET_FILE:chainkeeper>
    SKIP_RETURN_CODE 77 RUN_SERIAL ON TIMEOUT 900 LABELS cluster)
endforeach()
