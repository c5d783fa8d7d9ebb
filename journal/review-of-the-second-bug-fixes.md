# Review of the tests and limits of the second bug fixes

An independent model-run review of each existing test that was changed or deleted from 8d3b8617 to 57a5afe0, and of each limit that those commits claim.
Every verdict comes from reading: nothing was built or run, and no test was changed. Tests that only gained cases, and the unreleased golden file of protocol 8, are omitted.

## Weaker

| Test | Change | Was the old test wrong? | What would restore it |
| --- | --- | --- | --- |
| `partial_fault.cc` | Only an instance of the logged build counts as a standby, so a fault before a reserve has started has 5 s instead of 1 s. A fault that a stand-in covers now has 1 s | Too strict: another build may not replay a batch. The manual's promise of 1 s was narrowed to match | A reserve that starts before the other build becomes a standby |
| `PartialFaultKnownIssueTest` | A forced wait of over 200 ms replaces seed 452001422 | No. That seed is fixed, and `FailoverBetweenBuildsInOneDomainTakesAtMostOneSecond` covers it | A case for the waits of over 1 s, which are still open |
| `public_rule_flood_test`, shellcode flood | Any number of payload segments may be dropped as `inspection_limit`. The missing ones must equal that counter. The others' translation, and their order among packets without payload, are not checked | Its set-up became impossible: a sender without steps must now retransmit | A router that retransmits, and requires every segment |
| `overload_test`, full windows | After any election, each store node may grow by 56 MiB instead of 40 | Yes: 0.2.0 reaches 44.1 MiB too. The highest measured peak is 44.5 | A limit nearer that peak, only for a node that has led more partitions |
| `CrashOfAnAnnouncingGatewayIsALossOnlyUntilTheEdgeTimeout` | It waits 17 s for the alert, not 13 | No. The longer wait is a recorded cost of a right fix | Nothing but undoing that fix. `AnnouncingGatewayIsForgottenAfterTheEdgeTimeout` still bounds the loss |

## Deleted expected failures

| Script | Covered by | Verdict |
| --- | --- | --- |
| `key_rotation_overlooks_hung_process` | `SilentPeerIsListedUntilItClosesItsConnection` | **Weaker.** The test announces its own peer. Nothing fails if a listener or a standby controller stops doing so, which was the fault of the fix's first version |
| `status_of_cut_controller` | `AStoreNodeThatOnlyAGatewayHearsIsUnreported` | **Weaker.** The test injects the gateway's report, so nothing checks that a gateway sends it |
| `survives_underestimates_uneven_load` | `NodeRegistryLoadTest`, `StatusJsonTest` | **Weaker.** They inject the times and the shares, so nothing checks that an instance measures them |
| `lossy_gateway_link_keeps_leader` | `LossyGatewayTest` | **Weaker.** It has 40 to 80% in both directions, but not 90% in one |
| `top_misses_blocked_flows` | `api_test`, ranking | **Weaker.** It checks the rank, not the rate |
| `api_reads_old_chain_without_controller` | `test_read_without_a_controller_follows_the_last_reload` | Covered, with an added function but no added prefix |
| `shared_plan_name_drops_pool` | `test_plan_keeps_its_pool_when_an_added_limiter_with_its_name_assigns_another` | Covered, also for a plan of 0.2.0 |
| `export_releases_revived_lease` | `LostLeasesTest`, two cases | Covered |
| `full_disk_stalls_leader` | `FullDiskGetsNoImageUntilAProbeFits` | Covered by its cause, without the delays |
| `partition_zero_blocks_restart` | `MissingFirstPartitionTest` | Covered |
| `flood_earns_earlier_rates` | `FloodOverManyPartitionsSparesEarlierSubscribers` | Covered in the model, with 0.5 s instead of 1 s |
| `backup_never_ends_with_hung_etcd_member` | `test_groups_are_read_while_the_controller_hangs` | Covered: the same blocked thread. The choice of a working member is not checked |
| `backup_refused_after_two_stops` | `test_directory_belongs_to_the_descendants_of_its_cluster` | Covered |
| `forget_after_save_is_undone` | `test_changes_that_the_restore_would_undo_are_refused_during_the_pause` | Covered; the script accepted a refusal too |
| `kept_program_is_busy` | `KeptProgramsTest` | Covered, but it also passes if its polling never sees the descriptor |
| `key_cancel_races_activate` | `test_one_of_two_opposite_key_steps_is_refused` | Covered, with a forced overlap |
| `full_pool_raises_no_alert` | `alert_cases.yml` | Covered; the script showed that the metric exists |
| `library_update_blocks_restart` | `test_adopts_new_libraries_once_no_instance_has_the_earlier_ones` | Covered, with killed instances for the power cut |
| `planned_stop_command_fails` | `first_deployment.py` | Covered: it runs the manual's commands |
| `decoy_syn_hides_split_request` | `NoCutOfTheClientsFirstMessageHidesItBetweenAmbiguousRoles` | Covered, at nine cuts |
| `KnownIssue.long_stall_expires_packets` | `test_packets_that_waited_for_a_stalled_instance_do_not_expire` | Covered, also with leader changes |

## As strict, or stricter

| Test | Change | Verdict |
| --- | --- | --- |
| `MovesToTheConnectionOfALowerPeer…` | A stepping clock instead of a skip | Stricter |
| `RecordedOrTruncatedGreetings…` | The same, and it waits for the close | Stricter. The 250 ms are asserted on that clock, so a pause cannot end |
| `saturation_test` | A failed start fails, after 600 s | Stricter; it was skipped after 120 s |
| `ScaleRehearsal` | No `--allow-loss` | Stricter |
| `VerifiesReturningSubscribers…` | It accounts for every drop | Stricter |
| `ExportLoad` | An unanswered request adds to the lag | Stricter |
| `CrashPointTest` | `init`, the prediction, and no skipped case | Stricter |
| `BystandersAreSparedAgain…` | 300 ms instead of 4.5 s | Stricter |
| `PauseFilterTest` | A sleep of 100 ms instead of 160 | Stricter |
| `EachLimit…` | A drop and a retransmission | Stricter. The old test asserted the bypass |
| `EachSegmentOfARangePays…` | The same, and the signature must match | Stricter. Passive mode keeps the old assertion |
| `AWholeResponseThatCompletesASignatureIsDropped` | No longer an expected failure | Stricter |
| `ShardWithFourFifths…` | No longer an expected failure | Stricter, with the same 67% |
| `LargeResultOfOneDeadlineHaltsNothing` | No longer an expected failure | Stricter, with the same workload |
| `ids_fixture.h`, `IdsLinuxStreamTest`'s other cases | One more table must empty; edits must be counted | Stricter |
| `survival_test` | No `power_cut` until a collector runs | Stricter. The old test asserted the bug |
| `etcd_failure_test`, `UnflushedPacketTest`, `StatusJsonTest`, `alert_cases.yml` | Added assertions | Stricter |
| `OverloadedShardCausesFewRepeatedBatches` | 40% of the CPU time, not 80% | As strict. At 80% its precondition, a backlog, is gone |
| `AnnouncingGatewayIsForgottenAfterTheEdgeTimeout` | It expects the longer lag | As strict: the loss still ends 7 s after the crash |
| `CanTreatOvertakenPacketsAsDropped…` | Only expected drops | As strict. The old test asserted the open loop |
| `TimersReleaseBeforeAPowerCut…` | It expects the revived allocation | As strict. The old test asserted two releases of one allocation |
| `released_data_test` | The look-up's time by event type | As strict |
| `flood_of_many_flows_excuses_scanner` | The flood varies its port | As strict: it shows what remains, and unit tests have the fixed case |
| `GatewayCutKnownIssueTest` | Renamed, and shares its body | As strict, with the same set-up |
| `Cluster::finish`, `random_run.cc` | It waits for split batches; split seeds get no partial fault | As strict: CI's earlier seeds draw the same |
| `bottleneck_model.h`, `FloodThatRisesGradually…`, `test_fragments_of_one_datagram…` | Shared code | As strict |
| `LossRecordTest`, `GroupIndexTest`, `GroupRangeTest` | They follow new interfaces | As strict |
| `LinuxHost`, tests that run `key` or `upgrade` | A wait for the route; a network namespace | As strict. Both remove a race of the set-up |
| `LaterFragmentFindsItsDatagram` | Its fragments have waited for the 30 s | As strict. They had arrived 30 s late, so the old test asserted the bug |
| `SecondStartOfASweepVisitsEveryRowAgain` (new) | The second start follows at once | As strict, with the same counts. Held progress no longer suspends a sweep |
| `ControlPlane`, history of the description | A marked copy continues the write that it copies | As strict. It must equal that write apart from the mark |

## Changed, and undone with their fixes

| Test | Change | Now |
| --- | --- | --- |
| `InvalidSegmentsNeitherChangeNorStallAStream` | It omitted a lost RST at the offsets 0 to 3. That was weaker: the test was right, and the stall was real | As before |
| `DataWithoutTheAckFlagHidesNoSignature` | Segments of 4 bytes instead of 3 | As before |
| `fragments_two_gateways` | Deleted, with a replacement that had no cut | An expected failure again, with both cases |
| `IdsSynCookieTest`'s model, `EarlyFragmentTest` (new) | They tested those fixes | The first is an expected failure, and the second is deleted with its code |

## Four earlier edits

| Test | Change | Verdict |
| --- | --- | --- |
| `IdsFileRangeKnownIssueTest` (5bc7cdc5) | A passing test became an expected failure, and lost the other order and the check of the mark | Weaker then, with its fix undone and a README line. It is an ordinary test again, and `NoMixOfWholeAndPartialResponsesDeliversABlockedFile` has both orders |
| `UnflushedPacketTest` (e8bb3165) | It reads no port from a packet of under 24 bytes | As strict. The old test read beyond the packet |
| `integration_load.py` (96ff5dea) | It waits for the audit records | As strict. The count must still be exact, and the old test raced the collector |
| `pool_management_test.py` (2fe6142b) | The set-up is a method | As strict; no assertion changed |

## Claimed limits

A limit is inherent if two histories give the same input and need opposite results, or a stated resource is finite. The system must then take the safe side, a test must assert that, and the manual must list it.

| Claim | Holds? | Why |
| --- | --- | --- |
| A late reply reaches another socket after a power cut | **No** | The reply equals a first packet only once the NAT has reused the port, which is its own choice. Blocks are finite only on an address without a free one, and it reuses the port on every address. `FullPoolRestsForItsSubscribers` asserts the safe side |
| A key rotation forgets a silent process after a day | **No** | A cut-off and a dead process do look alike, but the safe side is to refuse, and after a day or its peers' restarts the rotation completes. The reason is convenience, and the test asserts the forgetting. Keeping the peer until `--force` would meet the definition |
| A gradual flood delays earlier downloads | **No** | If the shares do not fit, someone must wait. But no promise needs the highest shares lowered in the honest history, so lowering the newest would serve both. The argument also omits the light subscribers' 0.3 s |
| The IDS forwards at a flow limit, an eviction, a first segment at a full quota, or the shared inbound budget | Yes | Memory and CPU time are finite, others can exhaust them, and a drop would block bystanders. Each raises an anomaly, and the manual lists it. No test was found in which four hosts exhaust the shared budget |
| It forwards at the steps of one packet or search, or at a message's size | **No** | The resource is finite, but the sender alone reaches it, so the reason for forwarding does not apply. By default a sender can thus get a `drop` signature through, with an anomaly |
| A SYN cookie of Linux before 7.3 hides a signature only in narrow cases | **No** | An echo does look like the attack once the server has silently forgotten the connection. But the detector has seen an earlier handshake, and the rule stalled ordinary connections. It was undone, and the whole fault is a known issue again |
| A signing server with SYN cookies must not forget a connection silently | Yes | The attack equals the retransmission after a lost ACK, which `IdsLinuxSignatureTest` requires to pass. The stall after an ignored RST is a known issue |
| A signed segment with URG or SYN data is lost | **No** | The manual states it, but there is neither an argument nor a test |
| Another protocol's rules do not see a TLS hello | Yes, as no fault | The hello is no message of that protocol. Rules for `tls` and `tcp` see it, which a test asserts |
| A backlog of over 8 MiB skips alerts in the export | **No** | The other collector has them, and the size is that of a chunk. The manual no longer has the exception |
| The limiter loses tokens at a second change, or on entering an aggregate | **No** | The manual lists it without an argument. One more row would keep them |
| A packet of a new or forgotten gateway can follow a release within 3 s | **No** | Its journal file calls it open, but the README did not |
| A batch still halts at a timer with a progress record's time, or at reordered handlers | **No** | Only one record or timer of over 240 MiB meets a finite resource. The manual omits these two cases |
| A million unflushed changes stop all packets | Yes | Memory is finite, and the packets wait. No test was found at the new limit |
| No packet waits for over 60 s | Yes | The functions cannot keep releases for ever, and the packet is dropped |
| A subscriber without a reputation row gets only alerts | Yes | `max_sources` is finite, and `ScanUntrackedTest` asserts no block |
| Two voters with one directory need `recover` | Yes | The missing two directories may have restarted the group. `OneOfTwoVotersConfirmsNothingThatTheOtherCouldUndo` asserts the wait |

Each claim that does not hold now has a line in the README's known issues. Only the gradual flood and the SYN cookie have an expected-failure test.
