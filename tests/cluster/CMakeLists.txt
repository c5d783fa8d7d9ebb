# Tests that run the `chainkeeper` program, and so start real processes on loopback ports.

chainkeeper_add_module(cluster_support support chainkeeper_test_support chainkeeper_launcher
  chainkeeper_traffic)
target_compile_definitions(chainkeeper_cluster_support PUBLIC
  CHAINKEEPER_PROGRAM="$<TARGET_FILE:chainkeeper>" CHAINKEEPER_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
add_dependencies(chainkeeper_cluster_support chainkeeper)

chainkeeper_add_test(cluster . chainkeeper_cluster_support)
