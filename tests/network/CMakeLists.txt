# One case for each mechanism. Each has the promised time limits, so it reserves many CPUs, and
# runs after the builds have ended.
function(chainkeeper_add_fault_cases duration_seconds)
  foreach(case IN LISTS ARGN)
    add_test(NAME FaultMatrix.${case} COMMAND ${PROJECT_SOURCE_DIR}/scripts/fault-matrix ${case}
      --program $<TARGET_FILE:chainkeeper> --duration ${duration_seconds})
    set_tests_properties(FaultMatrix.${case} PROPERTIES SKIP_RETURN_CODE 77 PROCESSORS 8 COST 100
      TIMEOUT 900 LABELS exclusive)
  endforeach()
endfunction()

# With the generated rules. A whole trial fits the generators' queues, so only a stall of
# FairQueue::kTimeout can lose a packet, which no busy machine excuses.
function(chainkeeper_add_rehearsal faults)
  add_test(NAME ScaleRehearsal.${faults} COMMAND env -u CHAINKEEPER_CAPTURES
    ${PROJECT_SOURCE_DIR}/scripts/scale-rehearsal --program $<TARGET_FILE:chainkeeper>
    --emulator $<TARGET_FILE:link_emulator> --faults ${faults} --flows 2000 --rate 1000
    ${ARGN})
  set_tests_properties(ScaleRehearsal.${faults} PROPERTIES SKIP_RETURN_CODE 77 PROCESSORS 4
    TIMEOUT 900 LABELS cluster)
endfunction()

if(NOT CHAINKEEPER_SANITIZE)
  add_executable(link_emulator link_emulator.cc)
  target_link_libraries(link_emulator PRIVATE chainkeeper_base)
  chainkeeper_add_rehearsal(none --hosts 12 --partitions 12 --generators 4 --duration 1)
  foreach(faults schedule power-cut)
    chainkeeper_add_rehearsal(${faults} --hosts 6 --partitions 6 --generators 2 --duration 8
      --steady-trials 0)
  endforeach()
  # Each router has fewer streams than partitions, as in a large cluster.
  add_test(NAME GatewayRehearsal COMMAND env -u CHAINKEEPER_CAPTURES
    ${PROJECT_SOURCE_DIR}/scripts/gateway-rehearsal --program $<TARGET_FILE:chainkeeper>
    --routers-program $<TARGET_FILE:chainkeeper> --emulator $<TARGET_FILE:link_emulator>
    --hosts 3 --partitions 6 --edges 2 --flows 2000 --window 256 --rate 2000 --duration 1
    --start-delay 10 --udp-timeout 1h)
  set_tests_properties(GatewayRehearsal PROPERTIES SKIP_RETURN_CODE 77 PROCESSORS 4 TIMEOUT 900
    LABELS cluster)

  chainkeeper_add_fault_cases(7 all-all-fragments gateway-stores-large gateway-leader-full
    gateway-stores-full leader-function-tcp shard_leader-function-full rack_a-rack_b-full)
  # TCP's retransmissions from 200 ms on would come after 13 and 26 s.
  chainkeeper_add_fault_cases(15 controller-all-full collector-all-full leader-controller-large
    leader-slow_uplink)

  foreach(case rotate_key rotate_key_with_crashes cut_off_old_key upgrade_and_roll_back
      upgrade_with_host_deaths)
    add_test(NAME Maintenance.${case} WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}
      COMMAND python3 -m tests.network.maintenance ${case})
    set_tests_properties(Maintenance.${case} PROPERTIES SKIP_RETURN_CODE 77 PROCESSORS 4 COST 100
      TIMEOUT 900 LABELS cluster ENVIRONMENT CHAINKEEPER=$<TARGET_FILE:chainkeeper>)
  endforeach()

  add_test(NAME FirstDeployment WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}
    COMMAND python3 -m tests.network.first_deployment)
  set_tests_properties(FirstDeployment PROPERTIES SKIP_RETURN_CODE 77 PROCESSORS 4 COST 100
    TIMEOUT 900 LABELS cluster ENVIRONMENT CHAINKEEPER=$<TARGET_FILE:chainkeeper>)

  add_test(NAME ModelCheck.RandomFaultsUnderLoss WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}
    COMMAND python3 -m tests.network.model_check)
  set_tests_properties(ModelCheck.RandomFaultsUnderLoss PROPERTIES SKIP_RETURN_CODE 77 PROCESSORS 8
    COST 100 TIMEOUT 900 LABELS cluster ENVIRONMENT CHAINKEEPER=$<TARGET_FILE:chainkeeper>)
endif()
