# The independent check

## Problem

The verifier re-executes the product's own functions, so a bug in a function, in packet rewriting or in
the verifier passes it. The promises needed a checker with no shared code.

## Design

The checker generates traffic whose correct result does not depend on the order across partitions, so
one sequential model gives every verdict, counter and alert. A remote scanner sends exactly `threshold`
probes, for example: whichever reaches the shard last causes the one block. NAT ports are keyed hashes,
so they are checked by properties (stable, unique, inside a logged block) and not predicted.

Backlogs come from `withhold_commits` and SIGSTOP, not from speed. In `scale-out`, a held SYN-ACK in
each partition keeps the second half of a signature back until after the move. The tests that wait for
`status` during a paced replay do depend on time: the repairs must end within the replay's 10 to 20 s.

## Results

No promise was violated. All 22 tests passed with seed 1 on 32 shared cores (load 30 to 100), and with
seed 2 at eb43f7d on 2 cores, in 400 s one after the other.

## Tests that were wrong

- **P1 could not fail.** A planted bug let a leader commit without its followers. The first plant
  applied only above log index 40, and all three cases passed. With a plant for every entry, only the
  first case failed. In the third, egress went on for 1 s after the cut, which was exactly the allowance
  for batches in flight; the allowance is now 0.5 s. That case also lost its shards, because a paused
  shard leader stops egress by itself. The second case does not find this bug, probably because the
  kernel delivers the dead leader's appends to the resumed followers.
- **`instance_moves` does not prove a 20% move.** On a loaded machine it was 176 for 80 partitions,
  because it also counts returns after failovers. The test now reads the placement from `status`.
- **libfaketime hung every process.** Its initializer and jemalloc's call each other. The clock test runs
  with glibc's allocator.

## Open: resends during a long replay

`long-replay` has about 1.14 million operations to repeat, but shards suppressed up to 16 million. An
instance resends all its unanswered requests after 200 ms without a reply, also to a shard that only has
a long queue. Results stay exact. Doubling that timeout up to 1.6 s gave, in alternating runs at load 40:

| Resend timeout | Suppressed operations, millions | Replayed packets, millions |
| --- | --- | --- |
| 200 ms | 16.2, 12.5, 2.4 | 2.3, 2.0, 1.1 |
| Doubling | 2.3, 3.3, 2.0 | 1.6, 2.0, 1.3 |

The change is not committed: it can delay recovery after a cut, and that was not measured.

## Second check

The transport, the store and the tables changed after the first check, so another reviewer repeated it
on the shared 32-core machine (load 25 to 35), two tests at a time.

| Seed | Commit | Result |
| --- | --- | --- |
| 3 | ad0c709, with the keepalive of 334b92c, and without the call of `raise_rate`, which did not compile | 23 of 24 passed |
| 4 | 810ea50 | 24 of 24 passed, in 199 s |

An earlier start with seed 3 was discarded: the build had failed, and ctest ran an old program.

The failure was `test_egress_stops_during_the_cut_and_resumes_without_loss`: nothing left after the
followers were resumed. Neither follower reported or logged again, and the kernel logged no crash. The
shell that had started ctest in the background exited at 13:26:40, while both were stopped, and the
controller declared both down at 13:26:40.386. An experiment with two `sleep` processes showed that this
exit kills a stopped process and spares a running one. The group had therefore lost all three replicas,
and was right to stop. The followers' exit status was not recorded, so this is an inference. In the
foreground, the fault sequence recovered 8 times of 8 within 0.1 s, and the test passed with seed 3.

### Changes to existing tests, c9cc456 to 810ea50

| Change | Judgement |
| --- | --- |
| 9c2b6a6, a third gateway for the planned stop | **Weaker.** Only `down` may drop queued packets, but the reload and the rolling restart also escaped the check that `lost_in_cluster` is 0. Restored in 810ea50; both modes pass |
| 3d9d5c8, 30 s in total for the simulator | Stricter |
| 95d703e, 1 injected fault instead of 2 | As strict: an exact count, after a documented change of its meaning |
| ad73d77, 5 degraded groups instead of 4 | As strict: four partitions and one shard lose a replica |
| e92e078, the clock step in the JSON log | As strict: the same month, in the same field |
| eac0a0b, autoscaling thresholds of 7% and 3% | Accepted. It scales at a lower load, but no run had failed, no load was required, and every assertion is unchanged |
| 0a5a5c7, `down --discard-state` in the fixtures | As strict: it is what `down` did before |

The other changes add tests or assertions, or only rename and move code.

### Review of the transport

- **Fixed: a connection to a dead host never closed.** With nothing unacknowledged, TCP has no timer, so
  the socket stayed open, and a draining link also kept its pipe and its buffers. `dead_peer_test.py`
  failed after 120 s without `SO_KEEPALIVE`, and passes in 3 s with it. The system's keepalive times
  apply, about 2 h 11 min by default. The test covers an idle link, not a draining one.
- **Open: a TCP timeout frees lent pages that a peer on the same kernel can still read.** With plain
  sockets in a network namespace, the peer read the overwritten bytes after the sender's `ETIMEDOUT`,
  from retransmissions and from keepalive alike. It needs a peer that is both paused and cut off until
  that timeout. Keeping the pages forever would close the gap, but leak them for each dead remote host,
  where there is no gap. It is a documented limit.
- **Not measured:** each lending connection asks for a 1 MiB pipe. An unprivileged user beyond
  `fs.pipe-user-pages-soft` (64 MiB by default) gets minimal pipes, which cost more system calls.

Reading found no lost wake-up, no write to a lent buffer, and no error in the UDP segmentation.

## Third check

After thrifty replication, a reviewer who wrote none of the product added black-box tests for each
replica's role, `recover`, the collector and a planned stop (c7a12b9), and ran the record on separate
machines for the first time. No promise was violated; `docs/promise-checks.md` has the results. The
reviewer's work stopped after the first of three planned runs on machines.
The product's author fetched the logs, compared the collector's events with
the client's, and filled in the results. No run on separate machines therefore used a live clock.

### Planted bugs

| Bug, in a scratch copy | Result |
| --- | --- |
| `partition_recovered` names a sequence that is too low by 1 | `recover_test.py` fails under load |
| A deferred follower never gets the last 20 entries | `recover_test.py` fails on the idle cluster |
| No limit of uncollected events | `collector_test.py` fails |
| A leader commits without a follower | The pause test of `replica_test.py` fails. Its three kill tests pass, probably because a survivor still receives the entries |

The pause test first failed by its own fault: it waited for `egress.pcap` to grow after each pause, but
that file grows in blocks of 4 MiB, so the replay ended first. Its record passed every check. It now
sleeps between pauses.

### Changes to existing tests, a579574 to f7dcac6

| Change | Judgement |
| --- | --- |
| da72787, the soak test allows the resident size 25% growth instead of 5% | **Weaker,** after a run in which it varied by more than 5%. The heap keeps 5% |
| 473fc0c, `load_balance_test.cc` | **Weaker,** with a new design: a step may move twice as many items, the assertion of even counts is gone, and the tolerated imbalance is tested at 10.5 to 9 instead of 11 to 9. Stricter: 30 s instead of 50 s, and 200 seeds |
| b05077e, a packet cost of 1,650 µs instead of 1,600, and a slow leader keeps 1 partition instead of 0 | **Weaker:** the workload and the expectation were fitted to the new threshold of 40% |
| d903927 removes `CarriesItsRecordsAndDigestsToAnotherProcess` | Its feature is gone too. It was the only unit test that gave `PartitionTraffic` a wrong outcome; that part is restored |
| 99b6fe7, `EXPECT_EQ` instead of `ASSERT_EQ` in the Raft fixture | As strict |

The other changes add tests or assertions, or only move code.

## Fourth check

Deferred deltas, paced snapshots and catch-up, transfers to a deferred follower, and the results that a
detached instance keeps all came after the third check. A model that wrote none of the product repeated
the check at 1416d5e: seeds 41 and 42 on 29 machines, the second with a live clock, and 47 black-box
tests with seed 43. Each ran once, and no promise was violated. `docs/promise-checks.md` has the results.

### Faults aimed at the new code

For the kills, a script on each machine polled `status`, and signalled its own node.

| Aim | Seed 41, store nodes at 50 Mbit/s in the last three rows | Seed 42, no such limit |
| --- | --- | --- |
| Kill both active instances while the standby loads | NAT: the standby was warm in 0 and 1 of 18 partitions | IDS: in none |
| Pause a function's instances beyond the node timeout | IDS, 3.5 s | NAT, 3.5 s |
| Pause a leader during a repair | All 9 groups were still degraded | Late: the repair had ended |
| Kill that leader just after the repair | Not injected: the repair outlasted the script's 14 s timeout | 2.8 s after the follower's crash |
| Kill a leader while its follower drains | All 6 groups still had that follower | Late: 0.3 s after the drain |

A leader was not killed *during* the repair of a crash, because that loses a majority. Each run logged
about 60 changes of leader without a failure. No log line shows that a delta was deferred, that a
transfer's target was deferred, or that a detached instance kept results, so the runs do not prove that
those branches ran. A store node held only about 10 MB, at 5,000 packets/s in total.

### Open: a repair on slow links delays packets by seconds

The limit of 50 Mbit/s was meant only to lengthen the repair. Its first 3 s raised the median delay from
52 to 108 ms. A store node with 9 groups then crashed. The repair took about 18 s, with a median delay of
2 to 3.5 s and a longest one of 9.7 s. Some packets still waited 6 s when the drain began, 14 s later.
Without the limit, a repair of 9 groups took under 1.5 s, and the longest delay was 0.5 s.

`docs/deployment.md` says that traffic has priority on a slow link. This run neither confirms nor refutes
that, because it has other possible causes: two nodes led the partitions of three, one of them was paused
for 1 s, several store machines were 98% busy with their tunnels when sampled later, and the replayer
holds a partition for each reply that waits. No run had the limit and the crash without a repair.

### Changes to existing tests, f7dcac6 to 1416d5e

| Change | Judgement |
| --- | --- |
| edd237f, the simulator's cache checker calls the mutating `get_tables` | The same assertion, but **it changes what it observes:** each comparison applies the leader's deferred deltas of that function, so a simulated deferral can end early. Accepted: it runs only after the last fault, and every 5 ms once a run allows data loss |
| edd237f, a background fetch on a fast link pauses for 1 ms instead of 0 | As strict: an exact value of the new design, and two more cases |
| eab9370, the key test ignores `load_percent` | As strict: no command sets that value |
| 2d51677 and 8266d57, options for AddressSanitizer, and no jemalloc in its package | As strict in the release build |
| 1836c48, the etcd test waits for a stamp instead of egress | As strict: the fault comes earlier, and must still precede the replay's end |

The other changes add tests, or only rename and move code.

## Fifth check

Smaller flow rows, the port look-up across restores, limits on balancing and many fixes in the functions
came after the fourth check. A model that wrote none of the product repeated the check at e4c2f76: seeds
51 and 52 on 29 machines, 57 black-box tests with seed 53, and seven power losses around `save`. Each ran
once, and no promise was violated. No node of the two runs logged an error; the log of the destroyed
machine was not read. `docs/promise-checks.md` has the results.

### New checks

- **Several shards** needed no change of the models. With three, this traffic uses every shard of the scan
  detector, two of the rate limiter, one of the NAT and none of the IDS, whose rules have no threshold.
- **A reload** takes a stamp that no packet has, so `verify` and the check of the stamps reject its record.
  `reload_test.py` uses that gap as the expected position of the switch: a rule that alerts on every UDP
  packet must change its ID exactly there. The test then removes the gap, and runs the 14 checks. It failed
  on each of three corrupted records: a stale ID, a lost alert and a wrong counter. It does not force a
  replay across the reload's stamp.
- **Power loss.** A script watched the state directory, and stopped `save` with SIGSTOP at three steps, on a
  disk of 100 operations/s. A fourth `save` was still running. An unsynced control file did not survive on any
  machine. The rename of the manifest was undone when its directory had not been synced, and the previous set
  was still complete. After a completed second `save`, the first set's deleted snapshots reappeared,
  because their removal is not synced. `up` ignored them, and the next save removed them. The script needs
  a disk that discards writes, so it is not among the tests.

### Faults aimed at repairs

| Aim | Seed 51 | Seed 52 |
| --- | --- | --- |
| Kill both active instances while the standby loads | NAT: the standby was warm in no partition | IDS: the same |
| Pause a leader during a repair | 3 of 9 groups were still degraded | Late: the repair had ended |
| Kill that leader just after the repair | 3.0 s after the follower's crash | 2.6 s after it |
| Kill a leader while its follower drains | 1 of 8 groups still had that follower | Not injected: the drain ended in 0.7 s, before the script looked |

The repair at 50 Mbit/s was not repeated, so the fourth check's delay of 9.7 s remains unexplained.

### Changes to existing tests, 1416d5e to e4c2f76

| Change | Judgement |
| --- | --- |
| a0c1b04, the test of `recover` kills one store node before `block` instead of after it | The same assertions on **an easier case:** the survivor now always has the block. Accepted: the old test required what `docs/guarantees.md` says that `recover` may lose, and `recover_test.py` still kills two nodes together, with each survivor |
| a0c1b04, the launcher's tests reserve 4 processors instead of 1 | The same assertions and timeouts, with less load from other tests |
| a0c1b04, a port stays reserved, and a test's program starts with default signal actions | As strict |
| e7923c4, a process has ended only with its last thread | Stricter |
| a46353b, the TLS fuzzer compares the whole result | Stricter |
| ee0b42a, the event archive's fixture has a restore point and a generation | As strict: a new format, and the same assertions |

The other changes add tests or assertions, or only move code.

## Protocols, timers and limits

Ten kinds of behaviour had no independent check, among them IPv6, ICMP, fragments and expiry. The
12 tests of `protocol_test.py` and `function_state_test.py` cover each of them, and found no defect.

| Option | Judgement |
| --- | --- |
| Extend the models | Not built: that is a second implementation of four functions |
| One `run`, with faults at packet positions | Not built: a capture cannot name a public port, which hairpinning needs. The replayer would translate the quotes of ICMP errors with the product's code, and `run` has no reload |
| One replay for each step, with faults before and during it | Chosen: the test learns the public ports, and reads the state after each step. A step costs about 1.5 s on a busy machine. Only the fault before a step has a certain position |

Packets of different partitions have no order. So within a step, all packets that use one shared row have
results that hold in any order: for example, they need exactly the aggregate's tokens.

**Wrong expectations,** all in the tests. A packet that a later function drops still creates a NAT mapping.
Rate limiter counters expire with their bucket. A drained address keeps the old mapping and its block for
inbound packets, although the table `mappings` lists only the new one. The NAT's own ICMP errors have DSCP 48.

**The checks can fail.** All 22 mutations were detected, at least one for each test: 16 changed the
configuration, such as an aggregate burst that is 1 byte smaller, and 6 corrupted a record. Six more runs used
a product whose instances of one function ignore their snapshots. Three failed on verdicts or events, and
three had not finished when they were interrupted after 30 s.

## Sixth check

`CrashTracker` and the timeouts of background snapshot transfers came after the fifth check. A model that wrote
none of the product repeated the check at c03cc13: seeds 61 and 62 on 29 machines, 71 black-box tests with seed
63, and seven power losses around `save`. No check failed, and no promise was violated. The nodes logged ten
errors, all of them the suspensions below. The destroyed machine's log lacks its last 6 s.
`docs/promise-checks.md` has the results.

### Aimed faults

| Aim | Seed 61 | Seed 62 |
| --- | --- | --- |
| Kill both active instances while the standby loads | NAT: the standby was warm in no partition | IDS: the same |
| Pause every instance of a function for 3.5 s | IDS: 2 partitions were suspended | NAT: 5 were |
| Power loss of both instances of 6 partitions | NAT, also cut off: 1 partition was suspended | IDS: 2 were |
| Pause a leader during a repair | 7 of 9 groups were still degraded | 4 of 9 were |
| Kill that leader just after the repair | 2.3 s after the follower's crash | 2.2 s after it |
| Kill a leader while its follower drains | All 8 groups still had that follower | Not run |

Each suspension was for 132 to 198 ms. After the pauses, the alarms ended within one `status` sample, 0.3 s, of
the resumption. After the power losses they ended within 2.6 s, before either instance had restarted.

### The repair at 50 Mbit/s

| | Fourth check | Seed 61 | Seed 62 |
| --- | --- | --- | --- |
| A leader is paused for 1 s | Yes | No | Yes, 1.5 s after the crash |
| Crash to full redundancy of the 9 groups | About 18 s | 6.2 s | 9.7 s |
| Median delay of each 3 s of the repair | 2 to 3.5 s | 0.25 to 0.53 s | 0.10 s |
| Longest delay | 9.7 s | 4.3 s | 3.3 s |

The script missed the pause with seed 61: on a saturated machine, it chose its target only after the
repair. With seed 62 it chose both nodes before the limit, and signalled them at fixed times. That replaced the drain.

The collapse did not recur, but some packets still wait for seconds. With seed 61 the longest delay was still 2 s
when the run ended, 22 s after the repair. Five store machines were then 99 to 100% busy. With seed 62 it fell
below 1 s about 12 s after the repair. That fits a replayer that [holds a partition for each reply](slow-link-repair.md#cause),
but these runs did not measure that. Each column is one run, and the fourth check had other machines.

### Power loss

An unsynced control file did not survive on any machine. Unlike in the fifth check, the manifest's rename survived,
and `up` restored the second set, which is correct too. SIGSTOP probably arrived after the directory's sync had
begun. The seven machines had one core each, and two more attempts on two cores had the same result. So this check
did not cover a rename that is undone. The power loss before the rename leaves the same manifest in effect.

## Seventh check: answers under default settings

Commit 75c9d56, through its commands, with new captures, rules and seeds, on a machine with a load
average of 50 to 155. Each figure is one run unless a count is given. The IDS and NAT cases also ran on 8ec9552.

| Area | Result |
| --- | --- |
| Stamp time | Nine allocations, around a pause with a replaced store node, `down` and `up`, two rolling restarts and a `recover`: each stamp lay between the client's sending and its receipt |
| Look-ups | Each of the nine named its subscriber, and had one event and one alert. An old directory, a new one and a time five months ahead gave status 3; both directories together answered |
| Scan detector | No event for 120 answers after 3.5 s at 2 to 5,000 attempts per second, 11 outages after earlier traffic (one answer per subscriber suffices), or DHT. Scanners 0, 1 and 5 s after an outage, and four storms, were all blocked |
| Rule meaning, traffic between subscribers, rule spellings, capture formats, reloads | As specified |
| NAT and fragments | No drop in 2,800 connections at 10 per second, beside idle and half-closed flows; 200 of 200 signatures after 5,000 incomplete datagrams. `subscriber release` ended a block and a lease |
| Congestion marks; local access | All 16 combinations of RFC 6040; another user's `status` was refused |
| The 215 public captures, with one `alert` rule | No new drop |
| Released documentation | Its chain files pass `check`, each flag of its 30 commands exists, and its SDK examples pass a syntax check against today's headers |

A restored etcd and diverged replicas were not checked again; the latter has no command that causes it.

### Findings

| Finding | State |
| --- | --- |
| Ordinary reordering lost 18 in 7,500 segments as `ambiguous_timestamp` | Fixed in dc38bcc; see [ids-discarded-bytes.md](ids-discarded-bytes.md) |
| 37 of 44 signatures that include an urgent byte and span two segments were missed | Fixed in dc38bcc |
| `alert_flood` had one or two failovers in 17 of 19 runs, and a small capture none in 8. The probable cause is a batch that outlasts the 50 ms failure timeout | Fixed in 0265079: none in 30 runs with the default timeouts, at a load average of 36 on 32 cores. Its scenario keeps long timeouts, since starvation alone can exceed 50 ms; `BusyResponderTest` covers the mechanism |
| An outage with no earlier answer to anybody blocks 20 of 20 subscribers, and one that only three subscribers see blocks those | Open. Until it ends, its packets equal those of scanners |
| A subscriber with no earlier answer and over 100 overdue ones loses its new flows until they arrive: 0.5 s for answers after 3.5 s, and about 2 s for 20 attempts per second with answers after 10 s | As specified; each block was withdrawn |
| 40 of 48 subscribers stop their other traffic and scan: none is blocked in 25 s | Open. It equals an outage for those 40 |
| 4,500 packets in three weeks take 35 s instead of 3.9 s, since each gap costs about ten round trips | Accepted: the old skew was 524 s. Longer steps would let timers exceed the skew |
| With a paused collector, `save` times out although no event is pending, and traffic resumes | Intended, and in the changelog |

The first model of reordering had a receiver that accepted stale timestamps, and 3 of 3,000 signatures
were still missed: an unconfirmed segment is kept only if it is in order. With Linux's rule none is.

### Changes to existing tests, 8ec9552 to dc38bcc

| Test | Verdict |
| --- | --- |
| Scan detector S1, S2, S3, S8: 3 s became 3.75 s | Required for the event, but the block may not be later. S3 again requires it at 3 s |
| S8's halved limits | As strict: the keys changed their meaning, and the table still has 10,000 rows |
| `failure_ratio` in S2, S7, both LAN scans and both models | Required; the old rule is still tested |
| `FloodsOfFragmentsAndSegments…` | Looser, and required: fragments have a fourth account, and one hit now evicts many datagrams. The neighbour's assertions are unchanged |
| `N9LeavesOthersUnharmed…` | Stricter: the same row count, and the victim must receive too |
| `PartitionClockAhead…` | As strict: one replica keeps the skew, which it still asserts |
| The collector's `test_partition_stops_instead_of_discarding_events` | Required. Two tests replace it, with exact counts of records and of discarded events; they do not compare the events' content |
| `LargeClusterTest` | As strict for the part that grows: the released table layouts took about 2,330 B of a manifest, against the 2,400 B that were subtracted |
| `SlowShardGetsOneRepeatedRequestPerTimeout`, the other simulator scenarios | As strict: the same assertions. The random runs gained checks |
| `ResetsOnlyAConnectionThatStaysSilent`, the literal filters' tests, the TLS fuzzer | Removed with their code; the successors are tested |
| IDS actions, thresholds and rule files; bad captures; units; the default skew | Required by the new meaning |
| Unlimited alerts in the IDS property tests; the archive's tests | As strict, or required by the archive's coverage |

## Eighth check: partial failures

Segments, link health, the edge's datagram stream, the payload bypass, gateway threads and standby collectors
were new. A model that wrote none of them checked 6e968af, and then 48aa5f9, on one machine with a load average of
30 to 105. `docs/promise-checks.md` has the second pass. The soak and the runs on separate machines were not
repeated; [their last results](checks-of-8ec9552.md) moved here from that page.

### The models behind a gateway

The record had always come from the replayer, and the fault matrix checked only delivery. So no check compared
state with the models on the operator's real path. In a13d849 a client plays both routers. It keeps only one
direction of a flow in flight, so the sequential models hold although flows overtake each other. A router sees no
stamps or verdicts: 11 of the 14 checks apply, and each flow's order and the gateway's drop counts replace the rest.

All 26 runs passed, with 2.2 million packets, a quarter of them without payload. Each of eight corruptions of a
record failed the expected check. The two collectors' files together had up to 267 repeated alerts, which `events`
listed once. Two runs reused a waived connection's ports for new connections with split signatures, and missed none.
At 10% loss with cuts of up to 2 s, a run's longest delay was 0.9 to 6.6 s. Some of those cuts leave no
placement, so that is not compared with a limit. At 25% loss it was 13.9 s, and only 9,058 packets were sent in the run.

With the chain in one segment, 23 of 26 tests passed. The other three do not apply: two name an instance by
its function, and `control-plane-dead` then kills all three instances without a controller. With one kill it passed.

### Reported faults

| Fault | 8ec9552 | Now |
| --- | --- | --- |
| The content of rule 2012092, 200 times in each segment | 560,000 alerts from 2,800 segments, and bystanders waited 3.2 s | 2,048 alerts from 81,200 segments in 21 s. In two runs no failover, and waits of up to 100 and 134 ms |
| DNS alerts with no collector | The partition stopped after 136,000 | All 160,000 passed: 73,088 written and 86,912 counted |
| `alert_flood` with default timeouts | Not run | No failover in eight runs |
| A spare store node and a spare instance that lack a function | Not run | 21 groups were repaired within 0.8 s, whether the good spares came before or after the death. `status` named both |
| etcd returns with an old copy under traffic, and then a controller | Not run | All 4,617 packets of the newer address plan passed |

### Simulator

| Seeds | Commit | Failures |
| --- | --- | --- |
| 5,000 from 81000001, and 8,000 from 81100001 | 6e968af | Four delays above 200 ms after a failover; two lost outcomes |
| 16,000 from 81200001 | 15f3628 | 81200451, 81211191 |
| 6,000 from 81300001 | 48aa5f9 | 81301286 |

- **Fixed in 15f3628: stamped packets were lost.** A leader discarded the outcomes of an edge that was silent for 2 s
  whenever the window was half full. In seeds 81104219 and 81105177 that edge blocked nobody: a scripted test loses
  its outcomes once uncommitted batches fill the window. The rule, which 8ec9552 has too, now counts only the silent edges' outcomes. A
  running total would have changed the replicated state, so the leader sums them, at most every 50 ms.
- The four delays pass since 3d0b30e and 1fd9b23; see [link-health.md](link-health.md).
- **Open: 81200451 and 81301286 exceed the 1 s of a failover,** with 1.09 and 1.11 s. In both, one segment uses several
  shards whose leaders it cannot reach, and they hand over one after another. The limit was not changed.
- **Open: 81211191 has delays above 1 s for 7 s after the heal.** Traffic flows, and the delay falls steadily from
  4.9 s, which fits a load near the simulated cluster's capacity. The oracle does not tell that from a stall.

With the time limits removed, the last three seeds verify.

### Changes to existing tests

| Change | Judgement |
| --- | --- |
| 5527a71, BIRD and the demo's sender have real-time priority | Accepted: the 300 ms limit is unchanged, no gateway or node gains priority, and the manual asks the same for BIRD. The figure does not hold for a busy host without it |
| 5527a71, six store nodes, and a paused controller during the cut | Required: the check needs one partition to stay unreachable while others answer. No test has the controller's move and the routers' reaction together |
| 5d37a6b, a dead host's processes end after the routes have moved | As strict: its ports are already cut |
| The demo's crash and pause of a gateway | **Weak:** the loss is printed, with no limit |
| `cases.py` | No limit was ever relaxed. Every avoidable cut has 1 s, never 5 s. The burst of loss grew from 1 to 4 s, which is stricter, and receive times come from the kernel. `ctest` adds 3 s, so there only the simulator enforces 1 s |
| `trial.py` | **Two gaps, closed in a13d849:** an unavoidable outage could lose any number of packets, and a cut that dropped nothing passed |
| 724734f, the oracle's 300 ms after a failover became 200 ms | Stricter |
| 3d0b30e, a shard's first use over a failed link has 1 s; a heal discards held disconnects | Looser, and accepted: the promise is 1 s, and a repeated use keeps 200 ms. The planted bugs were not run again by this check |
| The oracle's check of the status | **Weak:** any stall and any link satisfy it. The matrix checks the health and both names. The simulator's partial cuts omit collectors and etcd |

## Ninth check: several gateways, hedges, shedding and upgrades

A model that wrote none of these features checked 95f53be and later commits, on one machine with a load average of
about 30. It wrote the fixes and the two changes of the harness below, which nobody else has reviewed.
`docs/promise-checks.md` has the last pass. The soak and the runs on separate machines were not repeated.

### Findings

| Finding | State |
| --- | --- |
| A single fault during a rolling upgrade lost the old build, which the manual excludes. 2 of 7 real runs logged `previous_lost`, with delays of 1.2 and 1.4 s. Their counts stayed exact. A new leader first reports no warm instance, so the controller unassigned the drained ones. With builds whose operations differ, a simulated partition then halted | Fixed in ee6ec03 |
| `drain` called an instance safe to stop while its partition had no leader | Fixed in ee6ec03 |
| Since abc368f, acknowledgements waited for a next batch even if the window was full. Seed 81211191 found it. A scenario with full windows commits 37,509 records instead of 28,943 | Fixed in 27d4ec5 |
| A sudden flood of costly packets misses the target delay by seconds | Open; see below |
| Seed 91204279 at f8be218: large packets fail between two racks, and an instance's failover and then a shard's handover together exceed 1 s | Open |
| Seed 91400240 at 13f4e6c: a delay above 200 ms after a shard's handover. Its load is high, so a backlog is the probable cause | Open |
| Seed 7107529, on a build near 4cc5dd8: the cluster stays paused. The log suggests that etcd lost a pause before the store nodes had it, one controller then showed none, and the other restored it from its memory | Open |
| Seeds 91001136 and 191002320 at 95f53be: the harness crashed on a group without a leader, and killed the only replica of a recovered shard | Fixed in c2ec319 |

The first scenario for the lost build killed the leader with ten seeds, and passed. It failed only once it delayed the old
instances' answers. Seeds 81200451 and 81301286 pass at 95f53be, but a new kind of fault changed what every seed does.

| Commit | New seeds, half of them with chain changes | Failures |
| --- | --- | --- |
| 95f53be | 18,000 | The two of the harness |
| f8be218 | 24,000 | 91204279 |
| 13f4e6c | 6,000 | 91400240 |
| f7c9955 | 10,000 | None |
| f9158f1 | 6,000 | 91601972 and 91602212, both open: a delay above 1 s during a partial fault |

Seeds with chain changes have no partial fault and no planned stop. With either forced on, 25 and 41 of 100 failed. The harness
assumes a fixed chain in both, so those runs show nothing about the product. `model_check --faults upgrades` covers the cuts.

### Real gateways

Each direction of a flow used another of three gateways. A scratch version of `model_check` ran 19 times before and after the
fixes, and no run had a wrong packet, row or event. It also checked that the marks on the packets add up to the marker's sums
across changes of the build, and read the store nodes' metrics: the last ten runs had 19 to 351 hedges each. No run proves
that a kill fell inside a hedge; it came 10 to 35 ms into an instance's pause. `model_check` does not limit delays. At 10% loss
with cuts of up to 2 s, the longest was 4.6 s.

### Shedding

A scratch client sent 3,000 packets/s of 56 bystanders through two gateways. Four subscribers then added 40,000 packets/s
that each run 40 `pcre` rules, about four times the capacity. A leader and an instance were killed during the shedding.
The client required order, stable translations, each subscriber's stored count, and a counted drop for each missing packet.

Nine of the first ten runs passed. In the other, the client compared the counts 6 s after the flood, when the gateways still held
17,938 packets of a shrinking backlog. It now waits for them. That backlog is the finding: in three runs at f7c9955 without
a fault, the delay peaked at 2.3, 2.5 and 6.3 s, and stayed above 1 s for at least 10 s. In the worst, bystanders lost 9%.
Probably shedding starts late, because it needs outcomes of batches that now take very long, and its floor of 85% of the
capacity then drains the backlog slowly. Neither was measured.

### Planted bugs

Each ran on c2ec319 for 100 seeds. The early release, the early dispatch and the restarted voter of
[simulator.md](simulator.md#planted-bugs) were not planted again.

| Bug | Failed seeds |
| --- | --- |
| A leader commits without followers | 84 |
| A shard executes a repeated request | 76 |
| A shard's results are trimmed before the commit | 7 |
| The build changes while batches are in flight | 29 |
| All runs of a batch start at one sequence | 36 |
| A released batch's index is too low by one | 86 |
| Batches after a chain's end are dispatched to it | 12, all by a crash |

### Changes to existing tests since a6e3344

| Change | Judgement |
| --- | --- |
| c6e311e, a backlog may outlast the 3 s after a heal while windows are full and it shrinks | **Looser,** after seed 81211191 failed. Accepted: the manual states it, and it still found the delayed acknowledgements |
| d8da864, an edge's first use of a partition has 1 s instead of 200 ms; withheld commits end before a partial fault | **Looser,** and accepted: the promise is 1 s, and a repeated use keeps 200 ms |
| 1d6ddb2, a frame's first sequence may lie inside its batch | Required by batches of several edges. Two planted bugs test it |
| ba13090, `gateway-load` passes `--no-shedding` | **An easier case,** after the default gateway shed packets. Accepted for a closed loop; `model_check` allows no drop with the default |
| `PeerMonitorTest`: two tests of near misses have a round trip of 4 ms | Required by the new rule; a new test has the fast network |
| `load_balance_test.cc`: four tests are gone, and two have other thresholds | Fitted to a new design. **No longer tested:** that a set with an overloaded follower gets no work |
| The tests of degraded replica sets | Required by substitutes, and stricter: redundancy must return at once |
| A 21st kind of random fault, and shared hosts for even seeds | Stricter |

The other changes add tests, or only rename and move code. None was restored.

### Each promise and its check

*Record* means the 14 checks of `docs/verification.md`. Names that end in `.py` are black-box tests.

| Promise | Check |
| --- | --- |
| P1: a packet leaves only after its state is on a majority | Record; `commit_test.py` stops both followers |
| P2 to P5: exact counts, order, failure-free results, no stale state | Record; the simulator |
| The same with several shards, with segments, and with the payload bypass | `shard_test.py`, `segment_test.py`, `model_check.py` |
| The same for IPv6, ICMP, fragments, hairpinning, timers and limits | `protocol_test.py`, `function_state_test.py` |
| An instance, a store node, a host, the controller or etcd fails | `schedule_test.py`, `replica_test.py`, `etcd_failure_test.py` |
| Work avoids failed links, or `status` names them | The fault matrix; the simulator's progress oracle |
| A repair skips a spare that cannot join | `repair_test.py` |
| An old etcd or a clock step has no effect | `etcd_rollback_test.py`, `cluster_test.py` |
| Collectors and their standbys lose and repeat no event | `collector_test.py`, `model_check.py` |
| Alerts give way, and records are never lost | `public_rule_flood_test.py`, `event_flood_test.py` |
| Overload: bounded memory, counted drops, and recovery | `overload_test.py`, `gateway_test.py` |
| A gateway's crash loses only its packets in flight, and blocks no other | `gateway_test.py`, `DeadEdgeDoesNotBlockTheWindow` |
| A group without a majority stops; `recover` loses only what it names | `cluster_test.py`, `recover_test.py`, `ShardRecoveryTest` |
| A defective function harms only its packet or partition | `defective_function_test.py`, `ExceptionDropsOnlyItsPacket` |
| `scale`, `move`, `drain`, `reload` and a planned stop lose nothing | `operator_test.py`, `reload_test.py`, `planned_stop_test.py` |
| A public port names one subscriber, or nobody | `port_lookup_test.py`, `port_record_test.py` |
| Connections survive the loss of a gateway host | `scripts/gateway-demo` |
| The verifier and the record's checks can fail | `verify_test`, `checker_test.py` |
| Hedges and slow nodes change no result | `model_check.py --faults hedges`, `SlowNodeTest` |
| A chain change or an upgrade loses nothing, even if one process fails | `model_check.py --faults upgrades`, `upgrade_test.py`, `UpgradeTest` |
| A RADIUS session's plan applies to its packets | `radius_test.py`, `SessionRecordTest` |

Found on 8ec9552, and not checked again:

- With every store node limited to 50 Mbit/s, a [repair](slow-link-repair.md) delayed packets by up to 4.3 s.
- A soak on a busy host fell 42 s behind. Three defects that fit it are fixed, but its
  [cause](soak.md) is not established.
- The balancer can take a costly partition for a slow machine, and swap it between two leaders.

## Tenth check: NAT64, the fair queue, encrypted links and the new IDS state

This is a model-run check: a language model that wrote none of the product ran it on 88fdd7b9, and again on b526d4a8.
[Promise checks](../docs/promise-checks.md) has each verdict. The recorder is that of [the last check](check-of-the-redesigns.md), and is not in this repository.

### Method

A third of the subscribers are IPv4, a third NAT64 with a /64, and a third NAT64 with a delegated /56. One oracle judges all three, so a difference
between them fails it. It computes checksums and IPv6 addresses itself. Every link is encrypted. Linux sockets send signatures that are split across
up to 4 s, with 2% loss. Seven clusters shared four CPUs of a busy machine, so the runs judge results, and no time limit.

The run on b526d4a8 had 65 faults and operations with 211,000 recorded packets, 1,991 completed connections and 13,800 answered RADIUS requests,
and 8 more under 1.8 million generated packets. Two restores of a backup and a flood followed separately. It drew only a part of the faults: the power cuts with an empty or old disk and during a
prefix's drain, and a backup with a lost majority, ran on 88fdd7b9 alone.

### Findings

| Finding | Evidence | State |
| --- | --- | --- |
| With `limit_action = "drop"`, split signatures passed under buffer pressure | With 64 KiB of buffers and no fault, the server read 17 `drop` signatures, and 22 connections lacked their alert. An evicted flow's next segment was refused a copy before the flow was blocked, so its retransmission passed | Fixed in 236cecce. None in two runs since |
| `gateway forget` failed on every cluster with a key | It timed out in two of two runs. Its transport only sent, and so never read the challenge of an encrypted session | Fixed in b610514b, and checked |
| The limiter's promise had no bound on the delay | Subscribers within their plan lost packets after stalls of 35 and 75 s, and none after 25 s. Through two gateways, the late packets also take the tokens of younger ones | Listed as a limit in 66369a1b |
| A bucket passed 189 B above burst + rate × T | That is 15 ms of its rate. The interval began about 1.6 s after a store node had resumed from a 75 s pause, and the excess then stayed constant | **Open.** Seen once, on b526d4a8; the cause is unknown |

### Other observations

- A sudden flood of costly packets first delayed bystanders by 1.5 to 3.5 s. Their median then was 10 to 50 ms, and 100 to 430 ms in a run with a killed store node. With
  a fault on saturated CPUs the longest delay was 9.5 s. Only the flood's packets were shed, and the rest kept their order.
- A VXLAN gateway that was paused under 30,000 and 40,000 packets/s lost packets before their stamps, and counted them as `receive_buffer_full`.
- After a power cut, port look-ups were undetermined for about 5 s, until the gateways were back, instead of 30 s. Replies of lost flows can then reach another port of the same subscriber.
- Of up to 5,600 packets per run that followed an answered Start with the plan of a named pool, up to 24 used the default pool, in three runs. The manual allows that where
  requests do not show their order. These cases were not traced.

### Where the recorder was wrong

- After a long stall, and in a flood, it answered 6 to 10 s late, beyond `attempt_timeout` and its own 4 s `udp_timeout`. Those clients were blocked, as the
  manual says. The oracle now exempts them; with a timely recorder, a 75 s stall blocked none of 98.
- A listen backlog of 128 reset 70 connections whose SYNs a stall had released together. With 4,096 none was reset.
- It required four standbys per instance, where the manual says up to four. It now requires two.
- Connections that TCP's backoff had not finished when a run ended prove nothing. The oracle exempts those of long pauses, and reported two after a stop of 48 s.
