# Long checks of the release 8ec9552

These runs belong to the [sixth independent check](independent-check.md#sixth-check). No promise was violated.
They predate segments, the edge's datagram stream and the payload bypass.

## Set-up

| Run | Set-up | Commit |
| --- | --- | --- |
| One machine | 71 black-box tests with seed 63, on 8 cores. That is all but `sdk_test.py` and `package_test.py`, which take no seed | c03cc13 |
| Separate machines | 29 machines with a 1,500 B MTU: a client, two controllers, one with etcd, a collector, 11 store nodes and 14 instances in three failure domains. [Two runs](#separate-machines) of 1.2 million packets in 240 s: seed 61 with capture time and two shards per function, and seed 62 with a live clock | c03cc13 |
| Power loss | Seven machines, each with a local cluster and a [power loss at another step](#power-loss) of `save`; seed 63 | c03cc13 |
| Own tests | `scripts/test`: every test in the release build, then the unit tests and the simulator with AddressSanitizer and UndefinedBehaviorSanitizer | 4b02903 |
| Soak | `chainkeeper bench --soak --rate 3600000 --duration 30m --seed 2111`, on 32 vCPUs (Zen 5) of a shared host | 64c98fe |
| Simulator | `chainkeeper_simulate --first-seed 900001 --seed-count 100000` | 64c98fe |

After c03cc13, only `run` changed: it delays a `restart` that follows `withhold_commits`. The cluster tests passed
again at 64c98fe, with seed 64.

## Soak

The p50 was 1.4 ms and the p99 50 ms. The longest wait for a repair was 3.5 s. After 18 of the 588 faults,
a packet waited over 300 ms. The balancer made no move.

| Fault | Count | Median of the longest delay | Worst |
| --- | --- | --- | --- |
| Restart of an instance; of a store node | 121; 77 | 24; 29 ms | 409; **996** ms |
| Pause of an instance; of a store node; of a shard's leader | 54; 52; 17 | 87; 68; 31 ms | 376; 428; 447 ms |
| Cut-off of the same | 71; 53; 13 | 76; 74; 21 ms | 531; 268; 435 ms |
| Pause of a host, a third of the nodes | 14 | 135 ms | 417 ms |
| Move | 55 | 25 ms | 399 ms |
| Restart of the controller; of etcd | 23; 20 | 24; 16 ms | 146; 193 ms |
| Withheld commits | 18 | 68 ms | 105 ms |

## Separate machines

Both records passed all 14 checks and `verify`. The collector's files had exactly the client's 203,913
and 225,501 events. The table gives the longest delay of a packet, from its due time.

| Faults | Seed 61 | Seed 62 |
| --- | --- | --- |
| Four or five power losses of nodes, two pauses, cuts in both directions and in each one, a failure domain cut off, a move, a power loss of the collector, and one of the controllers and etcd | 0.4 s | 0.3 s |
| 1% loss with 5% reordering, on 24 machines | 0.8 s | 0.4 s |
| Two of a function's three instances are killed while the third loads its snapshots at 10 Mbit/s | 2.6 s | 2.6 s |
| Both instances of six partitions lose power. Their machines are silent (seed 61), or reset the connections (seed 62) | 2.2 s | 2.4 s |
| Every instance of a function is paused for 3.5 s | 3.6 s | 3.6 s |
| A follower is killed. Its leader is paused for 1 s during the repair, and killed once the repair has ended | 1.2 s | 1.2 s |
| A leader is killed while its follower drains | 0.4 s | Not run |
| A store machine is destroyed | Not run | 0.3 s |
| Every store node is limited to 50 Mbit/s, and one with 9 groups is killed. With seed 62, a leader is also paused for 1 s during the repair | **4.3 s** | 3.3 s |

The median delays were 67 and 57 ms. The client has 4 cores and every other machine has one, which also
runs its network tunnels. The machines' speeds differ by up to a factor of 2.

## Power loss

The power loss is simulated: it kills every process, and discards the file system's unsynced writes. It
tears no 4 KiB block. In every case `up` restored exactly the rows that `state` had listed before that
set's `save`: 13,798 of the first set, or 19,748 of the second. The restored first set also passed the 14 checks.

| Power loss | `up` restored |
| --- | --- |
| Just after the first `save` | The first set |
| Just after `resume` | The first set, only with `--accept-outdated-state` |
| During a second `save` to the same directory: after 2 and after 9 of 20 snapshots, and before the manifest's rename | The first set, only with `--accept-outdated-state` |
| During that `save`, just after the manifest's rename | The second set |
| Just after the second `save` | The second set |

## Sanitizers

| Run | Result |
| --- | --- |
| `ctest --preset sanitize -L cluster -j32`, with the public captures, at c03cc13 | All 136 passed, in 446 s |
| `verify_test`, built with `-fsanitize=thread`, at abb017c | All 38 passed, with no report |

A sanitizer build has no jemalloc, so the package test does not expect that dependency there. The
overload test limits AddressSanitizer's quarantine to 1 MiB.

## Unexplained delays

- With every store node limited to 50 Mbit/s, a [repair](slow-link-repair.md) delayed packets by up
  to 4.3 s. In one run, some still waited 2 s when it had been over for 22 s. Five store machines had no
  idle CPU time then, but the cause is not established.
- An earlier soak on a busy host fell 42 s behind. Three defects that fit it are fixed, but its
  [cause](soak.md) is not established.
