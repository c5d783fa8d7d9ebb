# Review of the changed fault tests, limits and promises since 04250072

An independent, model-run review by a reviewer who wrote none of these changes. It read the diff of `tests/`, `scripts/` and `docs/`,
and ran the former workloads on the new code where a replacement differed. Figures are from the tests' models, or from a busy machine.

## Fault tests

| Test | Change | Verdict |
| --- | --- | --- |
| `FaultMatrix.*`, `GatewayDemo.*` | Run in the `exclusive` stage, after `leader-slow_uplink` had failed | Same limits, workloads and seeds, and CI runs that stage. They no longer see the compilers' load, so the move alone would have hidden a bug. That bug is fixed: two cases of `PartlyCongestedLinkTest` fail without the fix, and the case passed 3 of 3 runs at a load average of 63 to 88 (0.39 to 0.52 s) |
| The tests of the load shedder, its controller and the costly flows' queue | Replaced by `PacketSchedulerTest` and `FluidServiceTest` | **Weaker;** see below |
| `EachUnknownAttemptCountsAsOneAnswer` | Lost its 60 late answers after a failure | The rule changed to the safe side, and a scanner is promised a block or an alert. The former workload is back, as `ScannerWithLateAnswersToUnknownAttemptsIsSuspected` |
| `check_scan_block` | Releases the scanner first | Same assertions; follows from that rule. The demo no longer scans from a source with answers |
| `ScanDelay`, `ScanBacklog`, `OldDisk`, `TunInterfaces` and `VxlanInterfaces` known issues; `scan_oracle.h` | Ordinary tests | Stricter. The VXLAN test asserts the order instead of one reader |
| `BackupRestoreKnownIssueTest` | Deleted | As strict: `BackupTest` asserts the rest with the default settings |
| `power_cut_test.py`, `RecoveryDelayTest`, the reported alert flood, the recorded datagram | A late collector; disks too; the reported file; both source addresses | Stricter |
| The tests of partial tags | Deleted | Every byte of every datagram is now authenticated, and `DatagramSessionTest` alters each bit |
| `DeploymentTest` | Every such cluster has a key | Stricter: the same assertions, on encrypted links |
| `ScaleRehearsal.*` | New; its emulator later got its own CPUs | Same faults and assertions. It allows loss, so it checks only the answers |
| `reported_wait.h` | Derives the wait from the frame | As strict |
| `PeersOfALeaderDoNotGrowWithTheCluster`, the autoscaler's ramp, `ChooseExchangesTest` | 6 and 8 peers instead of 4 and 6; other counts and rates | They follow from the required spreading and slack |
| `APacketDoesNotEvictItsOwnFlow`, `HandoffQueueTest`, the IDS's row counts | No assertion on a deleted index; other types and tables | No fault is involved |

### Overload

| Former assertion | Replacement | With the former workload |
| --- | --- | --- |
| A failover of 4 s loses nothing | 2 s | Passes; restored |
| A sudden costly flood delays others by under 250 ms | 500 ms | Passes; restored |
| Bursts in a repair, in a failover, after idleness and after another edge's cut; costly sparse flows; replies beside costly packets; idle flows | None | Pass; restored |
| A sweep with the address of the bystanders' server costs them no packet | A sweep from another address | **Failed:** they lost 13%, at all public addresses |
| Flows with 500 packets before a sweep lose none | 10,000 packets | **Failed:** they lost 318 packets in 1 s |
| A fault's packets are lost only if the queue fills | A stall of a minute, when nearly idle | **Failed:** 8 s at 70% load lost 43,542 packets by the queue's timeout |
| The delay is normal 1 s after a flood | 2 s | 13 ms instead of 2 |
| Under 700 ms after a lasting loss of capacity | No loss | 1,076 ms |
| 3% of the bystanders' packets are late when a flood moves | 5% of the heavy ones' | 3.7% |
| Replies to attempts pass at 1% of the capacity | None | They are dropped like any packet of a subscriber beyond its share |

The three failures were then fixed, and those workloads are ordinary tests. The last four stay weaker. They are the price of the one rule, which loses no packet of a bystander where the shedder could lose 0.1%.
The window also adds delay that a FIFO queue did not have: 1.3 s when the path's delay rises to 150 ms, and 1.8 s with 110 ms of jitter.

## Limits

| Claim | Verdict |
| --- | --- |
| Old disks, if no collector is back within 30 s | Holds. A lost collector and a later one are the same input until any finite timeout, and a restart without an operator is required. That is not the safe side for the data |
| A session without Interim-Updates that outlasts the retention | Holds: the retention is a stated resource. It gets no name. The test removes the record by hand |
| The limiter, for waits beyond `--edge-timeout` | Holds: a dead gateway and a silent one are the same input, and rows must expire. A later arrival time keeps the upper bound. It had no test; `WaitBeyondTheEdgeTimeoutIsALossAndDelaysTheArrival` is new. A wait code ends at 65 s, whatever the timeout |
| A missed scan beyond 65,536 sources with half the threshold | Holds, as a finite table. No test fills it |
| A missed scan after a backlog of a day | **Not inherent:** memory can be free, as with the former 60 s. It takes the safe side, which `ScanThatStraddlesTheStartOfATwoDayBacklogIsNotBlocked` now asserts |
| TUN's ring of arrival times; the merger's 64 MiB; an adapter's reordering | Hold. The first two are finite and tested, and the third is the same input |
| The first window of a sudden costly flood | Holds: only execution shows a packet's cost. A test bounds the delay |
| A download that starts in an overload shares with a flood | Holds: they can be the same packets. A test asserts the equal share |
| A forged sweep competes with new inbound flows | Holds for mapped ports. **Not inherent** for unmapped ones: the NAT knows its mappings, and only the gateway does not (`PacketSchedulerKnownIssueTest`) |

## Promises that became weaker

| Page | Change | Ground |
| --- | --- | --- |
| Guarantees | A backlog can be dropped after 10 s of service, although it fits the queue | None for a failover's backlog. After the fix, a stall of over 0.5 s adds 20 times its duration, which suffices up to 95% load |
| Guarantees | Replies to attempts are not exempt. The delay has no target for subscribers beyond their share. A thread can hold 256 MiB more | The required single rule |
| Rate limiter | A delay can change a verdict once flows take turns, also through one gateway after a stall of over 1 s | **None.** Fair queues were required, but so is unchanged policing. It widens `LimiterArrivalKnownIssueTest` |
| Rate limiter | Waits beyond `--edge-timeout` count as a burst | The behaviour is old, and a limit |
| Scan detector | A source with an answer gets only an alert for a window with a loss, so sustained drops prevent its block | Required: faults must add no block |
| Saved state, durability | No lease for `block_reuse_delay` after an outdated restore; a restart can wait 30 s | Each keeps a stronger promise |
| Gateway | About 2 ms more median delay under a steady load; TUN needs `CAP_NET_RAW` | The required CPU cost, within the latency limit; a bug's fix |
| Security, installation | Datagrams have no forward secrecy; the CPU needs AES-NI | They had no secrecy; the required cipher |
| IDS | Eviction takes the longest idle of a few hundred flows instead of all | The required removal of the index. Evicted flows are still idle |

`RecoveryLimitTest.PartialFaultOnASlowNetworkCostsOneSecondPlusTheLongestNormalDelay` is unchanged, but [one of 60 seeds](spreading-failures.md) exceeds that promise by 41 ms.
