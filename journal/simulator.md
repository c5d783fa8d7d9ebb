# The simulator

## Design

Nodes are sans-I/O, so the simulator is a scheduler, a `Transport` and a model of etcd.

- **The verifier is not enough for P1.** Results are a pure function of the logs, so a batch that is
  released before its commit gives the same outcomes when it is replayed. A monitor on the wire
  therefore compares each egress frame with the commit entries that were delivered.
- **Records without an outcome.** A dead edge's packets and a controller's reloads are stamped, but
  no simulated edge sees them. The oracle takes them from the dispatched batches, and bounds their
  number by what the edges left unanswered, so a double stamp still shows.
- **Worker processes, not threads.** An invariant check aborts. The parent reports the seed and
  starts another worker.
- **Cost.** A seed takes 45 ms of CPU and 2.2 simulated seconds on average. In the first profile the
  event heap took about 20%: it moved `std::function` objects, and each input scheduled the same
  timer again. I fixed both together with a change of the workload, so I have no figure for the gain.

Before the controller existed, I ran 4,500 seeds with a temporary stand-in for it. They found the
first defect below and nothing in the store, instance or edge protocols. No later seed found a wrong
outcome, event or final state in product code either: every other defect was a lack of progress.

## Defects found

A seed's run changes with the code, so each number holds only for the code of its time.

| Seed | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 1 | The verifier rejects every run | Instances left the batch's end out of `SharedOrder` | Log it |
| 58, 120 | No convergence | Quick reloads put five versions in the spec; an instance keeps four, so each load evicted a needed one | Refuse that reload |
| 179, 3656 | A removed learner stays for ever | It held a membership entry that never committed, with a higher index than the stable one, so it refused `RemoveReplica` | The command names the leader's term |
| 3973 | A group is leaderless for ever after `recover` | During a membership change, outdated reports showed a healthy group as lost. A second `recover` was accepted, and chose a survivor that had just been removed | Live voters count for `node_timeout`; a survivor without state makes the group lost again |
| 4379 | Groups stay at two replicas with four live store nodes | The nodes were split over two incomplete sets, and sets were regrouped only if half were complete | Regroup whenever enough domains remain |
| 16496, 31030 | A planned move does not happen within 30 s | An instance's penalty doubled on each failure, also while it was running, so a burst reached 32 s | A running penalty is not doubled |
| 96814 | A partition stops for ever | A reload took effect before the store nodes had the spec. etcd lost its disk, the restored spec showed the version as pending, and the next reload discarded its bundle | Activate only after the spec is published |
| 102006 | A partition stops for ever | The fix above counted the spec as published while the plan had no replica set | [Store nodes keep the bundles](configuration-durability.md) |
| 420529 | The partitions stay paused; `status` shows no pause, and `resume` does nothing | They logged a pause before any store node had that spec, and etcd came back with an old disk | Pause only after the spec is published. A controller adopts a later epoch that a group reports |
| 464159 | A save never completes | Caused by the fix above: with too few undrained store nodes the plan had no set, so nothing held the spec and it was never published | The first partition's voters hold it then |
| None | A partition stops for ever | A former controller's delayed reload record named a version that no instance had any more. I suspected it from reading the code; a scripted scenario confirmed it, and no random seed did | The record is conditional on the sequence that its sender has seen |

Four failures were defects of the simulator: a dead edge's datagram arrived after the final snapshot
(228, 1777); messages held by a cut outlived the healing (5103); and drains that the run had not yet
cancelled left too few nodes (164, 5796).

## Long runs

| Commit | Seeds | Result |
| --- | --- | --- |
| 2e24fc7 | 1 to 100,000 | 99,999 passed; 96814 is in the table above. 5.5 million faults, 63 million verified records, 76 CPU minutes |
| 07ef106 | 100,001 to 130,000 | 29,999 passed; 102006 is in the table above |
| 39c7da5 | 100,001 to 200,000 | 99,999 passed; 197887 failed. 5.6 million faults, 62 million verified records, 78 CPU minutes |
| ad73d77 | 200,001 to 300,000 | All passed, with the 30 s total checked. 5.6 million faults, 63 million verified records, 79 CPU minutes. These seeds miss the defect of 197887, which was still present |
| a8837f2 | 100,001 to 200,000 | All passed, with recovery epochs and the comparison of caches. 5.6 million faults, 62 million verified records |
| 9b3abd5 | 300,001 to 330,000 | All passed, with planned stops. 1.7 million faults, 20 million verified records |
| 972b897 | 400,001 to 500,000 | 99,999 passed, with the checks of dispatched bytes and released stamps; 420529 is in the table above. 5.7 million faults, 66 million verified records, 92 CPU minutes |
| 0935fee | 400,001 to 500,000 | 99,998 passed; 464159 is in the table above, and 482051 had the same symptom |
| ea38c05 | 400,001 to 500,000 | All passed. 5.7 million faults, 66 million verified records. The runs of the three failed seeds had changed with the code, so the scenarios in `planned_stop_test.cc` are the evidence for the fixes: each fails without its fix |
| f1d1579 | 46,851 from 310,000,000 | 10 failed: two [delayed pauses](bugs/delayed-pause-request-pauses-again.md), one [excluded spare](bugs/excluded-spare-delays-repair.md), two delays above 1 s, and five above 200 ms on networks with a latency of at least 1 ms |
| 154cae1 | 22,186 from 330,000,000 | 5 failed: one [undone description](bugs/old-spec-overtakes-behind-cut.md), and four delays above 200 ms |
| 040129f | 6,000 from 250,000,000, and 5,000 from 350,000,000 | 350002799 exceeded the controller's 5 s |

Seed 197887 was a halt after `recover` of a shard. [Recovery epochs](recovery-epochs.md) has the story.

## Review of the test's history

A reader who wrote neither the simulator nor the controller went through `git log -p` of
`tests/simulation`. No timeout was raised, no seed skipped and no assertion removed. The first commit
already has the shortened controller timeouts, so the history says nothing about how they were chosen.
These changes do make the test easier:

| Commit | Change | Judgment |
| --- | --- | --- |
| d1964f1 | `require_progress` waits for the outcomes after convergence, and no longer before | Apparently made for the seeds with drains above. Cancelling drains first is legitimate, but each wait had its own 30 s, so the outcomes got up to 90 s, and the manual's 30 s in total was never checked. It is now |
| d1964f1 | `heal` resets a connection whose held messages are due more than 100 ms later | Made for seed 5103. The model was wrong: a healed cut kept blocking. Messages that are held until a cut ends are still delivered |
| d1964f1 | No store node dies before its groups exist, and etcd keeps its disk until a majority has the spec | They came with the new faults during `init`, and exclude nothing that ran before. Those two windows have no random coverage |
| d1964f1 | Runs with twentyfold durations may lose outcomes | New runs, whose cuts outlast the edge timeout. The number of such records is still bounded |
| 4f8b41a | 20 seeds instead of 300 under the sanitizers | For test time. The release build still runs 300 |

A later review found three more, all undone:

| Commit | Change | Now |
| --- | --- | --- |
| 9b3abd5 | Two shard scenarios were retimed, which hid two regressions | Reverted; they pass since b47acf6 |
| 1bf804c | The altered byte moved from the payload to the address. The edge forwards its own copy, so nothing checked the payload that a function saw | The oracle compares every dispatch of a record with what the edge submitted, and both cases are tests |
| 1bf804c | The P1 check trusted the frame's batch index | The frame's first sequence must be that of the dispatched batch. A planted index that is too low by one fails seed 1 |

## Planted bugs

Each was a temporary edit of commit 0935fee, run from seed 1. The edits were in one build, and an
environment variable enabled one at a time; with none, 300 seeds gave the trace digest of the clean
build. At 2e24fc7 the first seeds were 1, 3, 164, 59 and 88.

| Bug | Edit | First seed | Message |
| --- | --- | --- | --- |
| Release before commit | `Replica::poll` passes each proposed `CommitEntry` to `EdgeServer::release_batch` | 1 | P1: store:0 released batch 2 of partition 0 before a majority had its commit entry |
| No operation deduplication | `ShardState::answer_request` executes a repeat again, and still answers from the result log | 1 | A row of the scan detector's shard differs from the expected one |
| Dispatch before the stamp commits | `Replica::poll` sends each proposed `StampEntry` to the first function's active instance | 6 | The dispatched record of sequence 67 differs from the submitted one |
| Early trimming | `BatchPipeline::send_request` sends `finished_` instead of the committed checkpoint | 13 | No progress: the controller never converges |
| A restarted node that votes | A restarted store keeps its incarnation; a vote request creates a replica; an empty `Raft` votes | 1 | No progress. Seed 8 has a leader without a majority, and seed 169 shows the damage: two different results for one batch |

The last bug needs the reused incarnation, or no message would reach the restarted node. That edit
alone fails seeds 51 and 269 of the first 300, so I counted only seeds that pass with it.

Early dispatch needs a stamp that reaches an instance but no follower, and then a new leader that cuts
the batch differently. At 2e24fc7 about one seed in 70 found it. Now 25 of 300 do, 10 of them by the
comparison of dispatched records. The restarted voter is the hardest, at 4 of 300.

At f1d1579, two fixes were taken out in the same way, and the 100 seeds from 200,000,000 were run. All pass without an edit.

| Edit | Failed seeds | First seed | Message |
| --- | --- | --- | --- |
| `FailureRisk` ignores hosts ([bug](bugs/two-replicas-on-one-host.md)) | 4 | 200000037 | A controller moves a majority onto one host |
| A deposed controller keeps its description, and none starts an epoch ([bug](bugs/standby-controller-restores-fork.md)) | 5 | 200000012 | K2: a published revision undoes an earlier one |
| Only the epochs are missing | 2 | 200000031 | The same |
| Only the description is kept | 0 | | |

## The planned stop

A restored cluster continues the sequences, batch indexes and shard positions of the saved one, so I
joined the two event logs and let the verifier treat both as one run. That needed no new oracle. The
first 1,000 seeds, all with a planned stop, passed at once, so I planted two bugs to see it fail:

| Bug | First seed | Message |
| --- | --- | --- |
| A leader offers its snapshot at the pause epoch although it is not flushed | 1 | Two different results for one batch |
| A restored shard expects each partition's first operation to have index 0 | 1 | No progress |

## A timeout that ran during a fault

Seed 863991 failed with "waited 30 s for the pause". The wait began at 20.505 s, while a cut of 29.752 s
separated the operator from the controller. The cut ended at 50.010 s, the controller answered 4 ms later, and it
accepted the pause at 50.617 s, after 47 queued changes. The check was wrong: it is documented as 30 s after the last
fault, but the waits for a pause and for a recovery started while faults lasted. Their timeouts now start when the
last fault with a drawn duration ends. No random draw changed. A second model confirmed the cause. It noted that
these two waits are now up to 1.5 s longer, or 30 s in the 2% of runs with long faults, even if the fault is irrelevant.

## The rules as implemented at commit deb23283

| Area | Range |
| --- | --- |
| Chain | The built-in functions, or the test function `digest`, which folds every step into running hashes |
| Cluster | 1 to 3 partitions; 1, 3 or 5 replicas; up to 7 store nodes, 3 edges and 2 controllers; live or capture clock |
| Network | 20 µs to 7 ms one way; loss, duplication, reordering and connection resets |
| Cuts | One link, one process or a split in two; one way or both; messages lost or held |
| Processes | Pause, throttling, slow input, and kill with or without notice to the peers |
| etcd | Down; unreachable from one controller; back with an old or empty disk |
| Commands | `scale`, `move`, `drain`, `reload`, leadership transfer, withheld commits |
| Upgrades | From seed 100,000,000: added and removed functions, and up to 3 builds. `mixed_version_test` mixes two protocol versions |
| Topology | From seed 200,000,000: up to 24 store nodes on shared hosts and racks, 12 partitions; drained racks, deposed controllers, descriptions that etcd loses, `foreign` nodes |
| Combined | From seed 300,000,000, instead: added and removed functions and builds, with partial faults and pauses for a save |
| Disks | From seed 400,000,000: the same with disks, and no lost majority |
| Power cuts | From seed 500,000,000, instead: cuts of any hosts at any time, with lost and torn writes; slow, full, empty and damaged disks. A client checks [R1 to R3](../docs/durability.md#promises), and no operator helps |
| Time | Wall-clock steps of up to an hour |

A run has 0.3 to 1.5 simulated seconds of overlapping faults, none of which destroys a majority. Some runs differ:

| Share | Variation |
| --- | --- |
| 20% | The faults start during `init` |
| 20% | A *partial fault* of 5 to 9 s drops all packets, TCP, UDP or large packets between two roles or racks |
| 5% | A majority is killed. The group must stop, and `recover` must restart it. The verifier does not run |
| 5% | The cluster is saved, and then resumed or restored. Both clusters are verified as one history |
| 2% | All faults last twenty times as long |
| 1% | Bursts of full-size packets fill the windows |

## The oracles of a run

- Each dispatched record has the kind, time and bytes that its edge has.
- No outcome is sent before a majority has its batch's commit entry.
- All instances return the same bytes for a batch, and every warm cache equals the stored state.
- Within 30 simulated seconds of the last fault, the controller converges, every group is fully redundant
  and every record has its outcome.
- During a partial fault no record waits for over 1 s if a search finds leaders and standbys that could
  carry it, or 5 s if that takes the controller. Otherwise the status shows the stall and a link. After the
  failover the limit is 200 ms, and 3 s after the heal it is 1 s. A rare seed exceeds these two without a defect: its
  normal delay is near 200 ms, a client first uses the failed link late, or its load is near the windows' capacity.
- With links of limited packet rate and CPUs of limited speed, each kind of message is back at about its normal rate
  3 s after a heal (`FeedbackLoopTest`; `--gtest_also_run_disabled_tests` adds clusters of up to 512 store nodes).
- On CPUs that all processes share, an overload repeats at most an eighth of the batches (`SaturationTest`).
- No command trades a caught-up voter for a majority on one host, and no converged status has a majority on a
  host or in a domain that it could avoid.
- Each description that reaches the store nodes descends from the earlier ones, and no partition returns to a
  configuration that it has left.
- No invariant check fails, and no node rejects another's message as malformed.
