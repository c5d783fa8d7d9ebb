# Review of the tests and promises that the first bug fixes changed

An independent model-run review read every change to an existing test, oracle, workload or script since 290a17b4. New tests were not reviewed.
Unless a row names a run, its verdict comes from reading. *Set-up* means that the old test was right, and a right fix made it impossible.

## Tests

| Change | Verdict | Old test | Note |
| --- | --- | --- | --- |
| `ProtocolFormatTest.MatchesItsVersion` moved to protocol 8 | Weaker, restored | Right | Nothing compared the code with the released protocol 7, which it still speaks. `NewestVersionOnlyAddsToTheOldest` now does, and fails on an ungated field |
| Seven `generation == 1` became `> 0` | Weaker, restored | Set-up | A repeated recovery passed. `count_recoveries` must now be 1 |
| `AnIdleFlowThatLosesItsCopies…` skipped 12 header bytes | Weaker, restored | Set-up | It skips only the identification and the checksum |
| `OnlyCostlyMessagesUseTheBudget…` accepted any budget row | Weaker, restored | Set-up | Exact counts of both tables |
| `ImsiLookupFindsALeaseWhoseReleaseWasUndone` got another request | Weaker, restored | Wrong for a restore | The recovery runs without that request again |
| `ReloadOfTheWindow…` | Weaker | Wrong: kept targets were the bug | It checks `blocked` again. A longer window now gives only an alert |
| `BacklogThatShrinksIsNotQueued` became `…IsNotClassified` | Weaker | Set-up | A backlog now waits at the edge. Checks of order and loss were added |
| `OutcomesThatWaitForDisksTakeNoCredit` deleted | Weaker | Wrong: that credit exhausted the memory | Only the model's slow path stands for its purpose. No test shows a gateway's throughput with slow disks |
| `EachSubscriberGetsItsFluidService…` | Weaker | Set-up: the weights are gone | Its bounds are tighter, but no subscriber has an earlier rate, so the oracle no longer covers unequal shares in stalls |
| `ProbesOfASilentShardStayWithinTheirBudget` | Weaker | Wrong: it depended on the traffic's phase | Eight probes take 3,811 ms, so it allowed the first 189 ms, and now 400 ms. It comes after 205 ms; the prober is unchanged. The budget is as strict |
| `DurabilityOracle`, R2 | Weaker | Set-up: an origin can be abandoned | It exempts a generation that the replica itself reports as never opened. It gained uniqueness |
| `port_record.py` on a tmpfs | Weaker, since undone | Wrong on a busy disk | No real flush is left, just as a durable change went from one flush to two, whose cost is unmeasured |
| `DetachedInstanceKeepsItsUncommittedResults` drains | As strict | Set-up | It fails if `handle_detach` always discards |
| `test_signature_across_refused_segments…` acknowledges | As strict | Set-up | |
| `PlanSelectsThePoolUntilTheRelease` releases again | As strict | Set-up: every plan has a row | That table has lost its row limit |
| `stored_format_test` omits later fields | As strict | Set-up | The protocol's file has the whole `ClusterSpec` |
| `test_scale_out` at a high priority, alone | As strict | Wrong under CPU load | Same assertions; its 15 s remain a time limit |
| Two overload tests of `gateway_test.py` with a 600 s edge timeout | As strict | Set-up | They also check `status` |
| `test_renamed_nat_ends_its_leases` expects a refusal | As strict | Wrong | |
| `test_table_that_an_upgrade_appended…` uses `--force` | As strict | Set-up | A new test asserts the refusal |
| `OutdatedRestoreDoesNotRevive…`, `OverdueRelease…`, `AnswersForARangeOfTimes…`, `UnconnectedCluster…` | As strict | Wrong: they answered without proof | Exact answers, of which more are undetermined |
| `RestartWaitsForACollector…` and `HandoffQueueTest` | As strict | Set-up | Another message; a refused buffer keeps its bytes |
| `mixed_version_test` | As strict | Set-up | It also runs from 7 to 8, there without the counts of new messages |
| `restart_race_test`, `test_down_waits_for_a_save…` | Stricter | Wrong: they skipped themselves | |
| `test_second_init_completes_an_interrupted_one` | Stricter | Wrong: the early mark was the bug | |
| `ReattachKnownIssueTest`, `FairQueueTest`, `ThousandsOfReturningSubscribers…` | Stricter | Right | It passes; twice the service; half the delay |
| IDS tests against Linux, `count_expiring_rows`, `XdpInterfacesTest`, `package_test` | Stricter | Right | More scenarios and checks, with the old seeds |
| Protocol numbers in `network/upgrade.py`, `upgrade_test.cc`, `added_field_test`, `RefusesAnotherVersionInEtcd` and the simulator | Mechanical | | Random faults reach protocol 7 only in `previous_version_test` |
| `archive_tail_test`, `overload_model.h`, the simulator's restore, the scan, RADIUS and Python fixtures, a fuzzer, `src/bench/sender.cc`, build files | Mechanical | | |

## Promises that became weaker

| Page | Change |
| --- | --- |
| `guarantees.md` | The 10 ms in a flood are promised again, but missed at a flood's start. Earlier subscribers have priority for 15/16 of the capacity, and a full stall drops the latest packets of anyone. A packet without a stamp for 30 s is dropped |
| `durability.md` | Without a collector, a restart waits for all disks. Hosts must wait for time synchronization |
| `events.md`, `subscribers.md` | More look-ups are undetermined: 50 ms before a lease, without a record of the pool, after a gap in any partition, or after a request without the address. Framed-IPv6-Address names no NAT64 lease |
| `export.md` | A UDP failure repeats 60 s instead of 5 s |
| `scan_detector.md` | A longer `window` gives only alerts for one window. More faults excuse UDP scans, and a full table can leave a scan suspected |
| `ids.md`, `ids-rules.md` | A packet has at most two million steps and 16,384 matches. Above 300 gaps, a sender without steps loses its segments |
| `gateway.md` | `xdp-ethernet` needs `nft`, and drops traffic to the host without a return route |
| `writing-a-function.md` | Reserved event types and keys throw, which breaks functions that 0.2.0 accepted |

## Limits that stand in for a fix

- `operations.md`: a NAT cannot be renamed.
- `configuration.md`: a change of the subscribers' size needs manual releases and `reload --force`, which keeps stale rows.
- `upgrades.md`: a local cluster needs `down` and `up` at every second protocol, and a set that 0.2.0 saved ends the rollback.
- `export.md`: UDP loses records while other programs use up the ICMP errors, or if a firewall drops the TCP probe.
- `ids.md`: in passive and midstream flows, the order of segments can change a verdict with `pass`. Whole packets reuse identifications early.
- `scan_detector.md`: a flood that overflows the receive buffer, or sheds about 500 flows in 100 ms, still spares scanners.
- `gateway.md`: the gateways of one host need different names, and nothing filters before the first start.

## Later changes to tests

An independent model-run review read the changes from 76aa55b7 to 504f9940, and a few earlier ones that had no row. It ran nothing.

| Change | Verdict | Old test | Note |
| --- | --- | --- | --- |
| `PacketHasTheArrivalTimeOfTheKernel` disables IPv6 | Weaker | Right: it found a bug | Same assertions, without the kernel's own packets. `FirstPacketOfANewDevice…` covers the fix. If two CPUs order packets differently in the log and the queue, `ArrivalLog` skips entries, and a packet gets no time or that of an equal later one. That has no fix, expected failure or known issue |
| `scripts/gateway-host-test` kills the first gateway seconds later | Weaker | Set-up: its gateways share a name, against `gateway.md` | A crash within 100 ms of the second gateway's start is no longer tried, and `status` can miss it. Different names would keep the timing. The filter has two more checks |
| `ReportsASmallForwardStepOfAllHosts` counts log entries | Weaker | | It no longer checks that the report becomes a `clock_offset` event. Same step and timing |
| Four network tests use `rmtree(ignore_errors=True)` | As strict | Wrong: the cleanup raced with running processes | It follows every check. In `network/__main__.py` the sandbox has already ended, so no race needs it there |
| `bottleneck_test` has `check_service_in_flood`; its model has `limit_uplink` and loss | As strict | Right | Same bounds and seeds 0 to 14; loss is off by default. An expected failure accepts any failed assertion |
| `SenderThatLacksOnePartitionReportsALag` passes protocol 8 | As strict | Set-up: a new parameter | Same exact message. A lag now precedes a hole, so the message no longer excludes a hole |
| `test_repeated_init_fails_after_the_restored_state_was_lost` | Stricter | Right | It also checks the advice to keep the data directories |
| `test_gateway_restarts_while_etcd_is_down` | Stricter | Right | It also checks that only the owner can access the cache |
| `port_record.py` on a real disk | Stricter | | The file equals that of 290a17b4 |
| Eight scripts of fixed known issues deleted | Not compared | Set-up: they expected the bugs | This review did not compare them with the fixes' tests |
| `known_issues/history/load.py`, `blackbox/fixture.py` | Mechanical | | Same defaults |
