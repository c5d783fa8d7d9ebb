chainkeeper_add_module(simulation . chainkeeper_test_include chainkeeper_store chainkeeper_instance
  chainkeeper_control chainkeeper_edge chainkeeper_verify chainkeeper_functions)

chainkeeper_add_test(simulation scenarios chainkeeper_simulation)

add_executable(chainkeeper_simulate tool/main.cc)
target_link_libraries(chainkeeper_simulate PRIVATE chainkeeper_simulation CLI11::CLI11)
add_dependencies(unit_tests chainkeeper_simulate)
set(seed_count 300)
if(CHAINKEEPER_SANITIZE)
  set(seed_count 20)
endif()
add_test(NAME simulation_seeds COMMAND chainkeeper_simulate --seed-count ${seed_count} --jobs 4)
math(EXPR topology_seed_count "${seed_count} / 3")
add_test(NAME simulation_topology_seeds
  COMMAND chainkeeper_simulate --first-seed 200000000 --seed-count ${topology_seed_count} --jobs 4)
add_test(NAME simulation_combined_seeds
  COMMAND chainkeeper_simulate --first-seed 300000000 --seed-count ${seed_count} --jobs 4)
add_test(NAME simulation_disk_seeds
  COMMAND chainkeeper_simulate --first-seed 400000000 --seed-count ${topology_seed_count} --jobs 2)
add_test(NAME simulation_limited_link_seeds
  COMMAND chainkeeper_simulate --first-seed 450000000 --seed-count ${topology_seed_count} --jobs 2)
add_test(NAME simulation_power_cut_seeds
  COMMAND chainkeeper_simulate --first-seed 500000000 --seed-count ${topology_seed_count} --jobs 2)
add_test(NAME simulation_spaced_seeds
  COMMAND chainkeeper_simulate --first-seed 425000000 --seed-count ${topology_seed_count} --jobs 2)
add_test(NAME simulation_slow_disk_seeds
  COMMAND chainkeeper_simulate --first-seed 600000000 --seed-count ${topology_seed_count} --jobs 2)
math(EXPR split_seed_count "${seed_count} / 10")
add_test(NAME simulation_split_seeds
  COMMAND chainkeeper_simulate --first-seed 424000000 --seed-count ${split_seed_count} --jobs 2)
set_tests_properties(simulation_disk_seeds simulation_limited_link_seeds simulation_power_cut_seeds
  simulation_slow_disk_seeds simulation_spaced_seeds simulation_split_seeds
  simulation_seeds simulation_topology_seeds simulation_combined_seeds
  PROPERTIES TIMEOUT 1800 PROCESSORS 4 COST 100 LABELS simulation)

# In this seed two hosts have a stand-in of one build, and the controller must settle on one.
add_test(NAME simulation_two_stand_ins_seed
  COMMAND chainkeeper_simulate --first-seed 402001904 --seed-count 1)
set_tests_properties(simulation_two_stand_ins_seed PROPERTIES LABELS simulation)
