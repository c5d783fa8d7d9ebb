# Checks of the release af29a0e

These runs predate the disks, the progress record, the normalizer and the proven look-up.
A language model [matched each promise to a check](independent-check.md#each-promise-and-its-check).

## Results

All runs were on one busy 32-core machine.

| Run | Commit | Result |
| --- | --- | --- |
| Recorded traffic through 231 faults and operations: 1.31 million packets | f1d1579 | None duplicated, altered or mistranslated. Losses only at a gateway's kill, `recover` and a restore |
| Recorded traffic through 295 rounds of overlapping faults and commands: 8.6 million packets | 575a7ad | None duplicated. Without `recover` or a gateway's kill, only policed packets were lost |
| A million flows and five replicas through 19 rounds of overlapping faults: 4.8 million packets | 1c1e9b9 | Packets, counters, alerts, sessions and look-ups were exact |
| Two series of 300 reloads, rollbacks and restarts, with etcd cuts: 3.2 million steady packets | f1d1579 | None lost. Interrupted rollbacks lost 9 probes and 11 RADIUS requests, which 2f90ef9 fixes |
| A store node dead for ten minutes at 20,000 packets/s | f1d1579 | No loss; the survivors stayed at 144 MiB |
| Recorded traffic through 509 faults: 6.2 million packets | 122c68b | None duplicated or reordered. Losses only at a gateway's kill, `recover` and a planned stop |
| 7,960 port look-ups in those runs, mostly of delayed packets | 122c68b | 5,477 right, 2,470 undetermined, 8 without an identity, 2 before their Start's response, and 3 wrong. The test found four causes, of which a paused gateway's remains in part |
| Real Linux TCP with loss, reordering, Fast Open and port reuse, under the public rules: 76,000 requests | 122c68b | All 850 signatures stopped. Three false drops without TCP timestamps; 9e9ee56 fixes the one that was traced |
| A 30-minute soak of `mobile` at 40,000 packets/s, with 592 faults | f7050db | Verified, with no loss. **Failed** the memory limit: the stores' resident size grew from 670 to 740 MB, and their heap by 6% |
| Three upgrades from 2b51db1 under traffic | f0ecf98 | No mapping moved, and none of 2,100 look-ups was wrong |
| 50,000 [simulator](../docs/verification.md#the-simulator) seeds with combined faults, from 342,000,000 | f7050db | No wrong result; 19 missed a time limit. Seed 341,004,560 stalls for 30 s |
| The [fault matrix](../docs/verification.md#the-fault-matrix), with no tolerance | f7050db | 197 of 200 cases passed. Three **failed** the controller's recovery time |
| 36 black-box fault tests, seed 9300, and [cuts, hedges and upgrades](../docs/verification.md#the-fault-matrix), seeds 9301 to 9306 | f9158f1 | Passed |

A soak at full load and the fault runs on separate machines last passed on [8ec9552](checks-of-8ec9552.md).

## Promises that no check covered

- Failure times beyond the fault matrix, and the loss after a gateway's crash.
- A planned stop during a chain change, on real processes.
- The rate limiter above 2,000,000 buckets in a shard.
- That the systemd units run.
