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
    SKIP_RETURN_CODE 77 PROCESSORS 8 COST 100 TIMEOUT 900 LABELS exclusive)
endforeach()

add_test(NAME GatewayHost COMMAND ${PROJECT_SOURCE_DIR}/scripts/gateway-host-test)
set_tests_properties(GatewayHost PROPERTIES ENVIRONMENT CHAINKEEPER=$<TARGET_FILE:chainkeeper>
  SKIP_RETURN_CODE 77 PROCESSORS 4 TIMEOUT 900 LABELS cluster)

add_test(NAME Nat64Demo COMMAND ${PROJECT_SOURCE_DIR}/scripts/nat64-demo)
set_tests_properties(Nat64Demo PROPERTIES ENVIRONMENT CHAINKEEPER=$<TARGET_FILE:chainkeeper>
  SKIP_RETURN_CODE 77 PROCESSORS 8 COST 50 TIMEOUT 900 LABELS cluster)

# The window fits every queue, so a slow machine loses no packet.
foreach(arguments "flows;vxlan;3" "mobile;xdp-ethernet;2")
  list(GET arguments 0 traffic)
  add_test(NAME GatewayLoad.${traffic} COMMAND env -u CHAINKEEPER_CAPTURES FLOW_COUNT=5000 WINDOW=1024
    DURATION_SECONDS=1 CHAINKEEPER=$<TARGET_FILE:chainkeeper>
    CHAINKEEPER_ROUTERS=$<TARGET_FILE:chainkeeper> ${PROJECT_SOURCE_DIR}/scripts/gateway-load ${arguments})
  set_tests_properties(GatewayLoad.${traffic} PROPERTIES SKIP_RETURN_CODE 77 PROCESSORS 8 TIMEOUT 900
    LABELS cluster)
endforeach()
