# Review of the tests that changed with the mesh work

An independent model-run review of each test, oracle, workload and fault script that changed from 4a32e421 to 0ca72181. A verdict comes from reading, unless it gives a result; the simulator's results precede 0ca72181, which changes the spacing of batches. The review changed no test: for each weaker one, the product fails the earlier form.

## Weaker

| Test | Change | Verdict |
| --- | --- | --- |
| `progress_oracle.cc` | With send costs, the limit after a failover is 350 ms, not 200 | Every seed that CI ran before keeps 200 ms. On the spaced seeds the limit exceeds the stall timeout of 250 ms, so it can miss a return to a failed link. With 200 ms, CI's 100 spaced seeds pass, and 2 of 1,200 others do not: 425000222 waits 258 ms (167 without send costs), and 425000902 waits 222 ms with no fault on the packet path. So no fixed limit separates the spacing from a stall |
| `FrameSpacingTest.LeadersSpaceTheFramesOfManyEdges` (new) | Its limit rose from 60 to 100 ms in 6546f1fe, whose message omits that | The product fails 60 ms: 12 seeds wait 72 to 79 ms |
| `SlowdownTest.WorkLeavesOnlyForAMuchFasterNode` | A node that is descheduled for 50% no longer yields to one with 20% | The old test was right for the old margin, which was changed on purpose. The new one checks both sides of the new margin, and no existing `DelayTest` changed. Among noisy hosts, a slower one now keeps its work |
| `LossLedgerTest`, `Harness::shed_packets` | They take all reports, not one | Coverage is as strict. One report no longer has every loss; a new test bounds the delay by 17 progress intervals |
| `NatReclaimTest.IgnoresAResetFarFromTheUnacknowledgedBytes` (new) | It accepts a RST up to 1 MiB ahead, where it first ended at the last byte sent | The first bound refused real RSTs after reordering. Another test is exact for idle connections, the case of the bug |

## As strict, or stricter

| Test | Change | Verdict |
| --- | --- | --- |
| `PowerCutTest`, `move_with_stalled_disks` | The third old voter starts before the other nodes | Stricter; the old set-up was wrong. Without a collector's report, two disks restart nothing, by a rule that 4a32e421 has too. Run: the generation stays 0 with two voters, and rises with three. In the old form, `OracleFailsWithoutMembershipRule` now misses the injected fault |
| `ControlPlaneTest.PlannedTransfersShowNoOutage` | Up to 40 drains, until a status shows a transfer | As strict. The first four drains and all assertions remain; only the precondition depended on the seed |
| `AlteredPacketTest` | It alters only a frame of packets | As strict. A tick's last byte is not a packet's |
| `FrameSpacingTest.PartitionsOfOneStoreNodeShareTheirBursts` (new) | Twice the load | Same assertions. It shows the sharing only at that load |
| `TrafficEdge`, flush | `request_flush` for each partition | As strict. With no spacing it flushes at once. The wait still counts from the submission |
| `TrafficEdge`, held packets | Without commands it holds packets, as a gateway does | As strict. A held packet counts as waiting, and `LeaseOracle` is an added check |
| `DurabilityOracle` | The image reader is a function | Same quorum |
| `WireMonitor` | It skips a frame with only a flush notice | Such a frame has no outcome to check |
| `Envelope::visit`, `reported_wait.h` | They accept `HoldingIngress` | Needed, or filters would miss those datagrams |
| Seeds of `random_run.cc` and `power_cut_run.cc` | Two new ranges | CI's earlier seeds draw the same settings |
| `FlushScheduleTest` | The fake follows the new interface | No assertion changed |
| `TurnBudgetTest` | The model reports unfinished reads | No assertion changed |
| `BottleneckKnownIssueTest`, seed 24 | Now a regular test | Stricter. The cause was not traced, and no seed now shows the loss that the README lists |
| `SlowdownTest`, meter of one CPU | Split in two | The old assertions remain, for a kernel without scheduler statistics |
| `IdsFileRangeLimitTest.AWholeResponseNeverJoins` | Replaced by tests of the join | The old test asserted the bug |
| NAT fixture | A RST has the next sequence number | The old RST was a blind one |
| `ReplayerTest.UsesTheNewMappingOfASegmentAfterItsConnectionEnded` | It acknowledges both FINs | Same assertion. The old set-up needed the eviction of an unfinished connection, which was a bug |
| `GatewayErrorTest`, `ExpiredCommandTest`, `AggregateTest`, `LostLeasesTest`, `UnflushedPacketTest` (the changed cases are new) | They follow later fixes | No case was removed |
| `ForwardingCheckerTest`, `SendWindowTest`, `ProtocolFormatTest`, `rehearsal.py`, `integration_load.py` | New interfaces | No assertion changed. Of the golden files, only the unreleased `protocol-8.txt` changed |
| `flood_of_many_flows_excuses_scanner.py` | 20,000 subscribers, not 2,000 | The bug remains at that size. `LossLedgerTest` covers 4,000 flows |

## Deleted known-issue scripts

Each of the 22 has a regular test of its mechanism. The review did not undo the fixes to see them fail. All but two are unit or simulator tests, so they miss a fault in a command's use of that mechanism.

| Script | Regular test |
| --- | --- |
| `api_applies_change_after_repeat` | `api_test.py`, `test_change_that_timed_out_has_no_later_effect` |
| `listener_ignores_new_range` | `radius_test.py`, `test_listener_that_missed_a_reload_answers_only_after_recording_the_owner` |
| `export_omits_recovery_release` | `LostLeasesTest` |
| `second_limiter_plan_drops_pool` | `PlanPoolTest.PoolIsThatOfEitherLimitersPlanAfterAnyChanges` |
| `copied_directory_proves_end` | `NodeDiskTest.BlockLevelCopyProvesNoEndOfARunningHolder` |
| `old_nodes_restart_earlier_history` | `PowerCutTest.RestartConfirmsNothingThatItsSourceVotersCouldUndo`. The script needed a confirmation that the group now withholds. The README's remaining case of two voters has no test |
| `recover_uses_replaced_disk` | `PowerCutTest.DiskOfAReplacedNodeCountsAsOutdatedForRecover` |
| `power_cut_forgets_release` | `NatWaitingPacketTest.PacketThatArrivedBeforeAReleaseIsDroppedAfterAPowerCut` |
| `decoy_syn_reverses_roles` | `IdsNormalizerTest.ADecoySynBetweenHighPortsHidesNoRuleAndEarnsNoPass` |
| `pass_depends_on_order` | `IdsPassRuleTest.AHeldPassExemptsOnlyLaterBytesOfAPassiveOrMidstreamFlow` |
| `resumed_download_passes` | `IdsFileRangeTest.AResumptionJoinsAWholeResponseHoweverThatHasStopped` |
| `forced_resize_keeps_rows` | `SubscriberRangeTest.PrefixThatReturnsWithARangeLosesTheRowsOfItsFormerSubscribers` |
| `returning_prefix_skips_rest` | `RemovedPublicPrefixesTest.PrefixReturnsOnlyToItsPartitions` |
| `aggregate_drops_after_overload` | `AggregateTest.DropsEndWithinASecondOfAnOverloadWhateverTheBurst` |
| `aggregate_reason_outlasts_overload` | `AggregateTest.AfterAnOverloadASubscribersExcessHasItsOwnReason` |
| `large_packets_take_aggregate` | `AggregateTest.PacketsThatFitNoWindowLoseTheSameFraction` |
| `nat64_too_big_errors_take_tokens` | `GatewayErrorTest.OnlyTheGatewaysNat64ErrorsTakeNoTokens` |
| `blind_reset_ends_mapping` | `NatReclaimTest.AcceptsOnlyTheNextSequenceNumberOrTheFinsOnceAllIsAcknowledged` |
| `live_download_evicted` | `NatReclaimTest.KeepsAClosedDownloadUntilItsEndIsAcknowledged` |
| `drain_mistranslates_icmp_error` | `NatDrainTest.AnIcmpErrorQuotesThePublicEndOfItsFlow` |
| `gateway_pause_triggers_mapping_rate` | `NatWaitingPacketTest.MappingRateRefusesAnOvertakenBacklogOnlyAboveTheLimit` |
| `routers_report_false_reordering` | `ForwardingCheckerTest.TellsADroppedPacketFromALaterOneWithEqualContent` |

## Workloads

| Benchmark | Verdict |
| --- | --- |
| `bench`: `mobile`, `operator`, `small`, `connections`, `shared` | Unchanged. For each, `generate --seed 7` writes the same bytes at 4a32e421 and 254f192e. A held packet's latency lasts until its release |
| `bench`: `reattach` | Unchanged; the idle subscribers belong to `sessions` |
| `bench-routers`, `scripts/gateway-load` | **Changed, so earlier figures are not comparable.** The normalizer is on, a segment waits for what it acknowledges, and latencies count by due time. With more than four streams the order check has fewer slots for each, and so compares fewer pairs of packets |
| `scripts/optimize` | It also trains on a gateway, with the same seed of 900 |

## Seeds that fail

Of the seeds from 425000100 to 425001299, two exceed limits that did not change, also without send costs. Neither is diagnosed. The README lists such a miss for about one run in 2,000.

| Seed | Fault | On 0.2.0 |
| --- | --- | --- |
| 425000302 | TCP packets of two instances are dropped; a record waits over 1 s | Fails too |
| 425000985 | Large packets of two instances are dropped; a record waits over 5 s | Passes, but draws other faults |
