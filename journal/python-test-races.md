# Races in the Python tests

CI failed twice in a row, each time on another rare race in a test. The second was a single `status`
call that fell into a leader transfer. So each assertion of `tests/blackbox`, `tests/scenarios`,
`tests/monitoring`, `tests/sdk` and `scripts/gateway-demo` was compared with the product's code.

## Method

The machine had 32 cores and a load of 55 to 400. First, 55 tests and the demo ran under random delays:

| Condition | Failed tests | Failed demos |
| --- | --- | --- |
| Two CPUs | 1 of 55 | 2 of 6 |
| A store node is paused for 60 to 150 ms, about twice a second | 4 of 58 | 0 of 8 |
| Any process is paused for 60 to 400 ms, as often; with most of the fixes below | 4 of 110 | 1 of 8 |

That found only one race, in `recover_test`. The last two sections explain the other failures. Then each
suspect got a pause or a sleep in its own window. The counts below are with that injection, so they show
that a race exists, and not how often it happens.

## Fixed in the tests

| Test | Race | Injection | Failed before | Failed after |
| --- | --- | --- | --- | --- |
| `restore_test`, `init` returns | A partition without a leader has no `config_version` | Two store nodes paused for 0.6 s | 6 of 6 | 0 of 6 |
| `collector_test`, full event log | Nor has it `packets` | The same | 6 of 6 | 0 of 6 |
| `metrics_test`, documented metrics | Some metrics need every leader | The same | 6 of 6 | 0 of 6 |
| | `up` returns before the collector serves metrics | The collector paused for 5 s | 5 of 6 | 0 of 6 |
| `metrics_test`, gateway | Its port was released before the gateway bound it | Another socket binds it | 2 of 2 | 0 of 6 |
| `cluster_test`, wall clock | The last `wait_for_egress` could be left with only the final flush, just before the replay exits | Pauses 0.3 s later; polls every 0.5 s | 2 of 6 | 0 of 6 |
| `cluster_test`, lost majority | The replay can catch up and exit right after `recover` | A sleep of 15 s after `recover` | 6 of 6 | 0 of 6 |
| `recover_test`, under load | It took the longest pause of the egress for the outage. The outage had 2.7 s, and a later stall 4.5 s | Random pauses | 1 of 6 | That record now gives the right outage; 0 of 12 without pauses |
| `gateway-demo` | `kill_node` found no name in a partition without a leader | A status edited to have no leader | 1 of 1 | 0 of 1 |
| `commit_test` | It read the leader from a second status, where it can be null | None | Not reproduced | 0 of 40, with random pauses |

Two checks could pass without checking anything. `overload_test` took 0 for the window of a partition
without a leader. The demo's `has_status` accepted a `status` that printed nothing, because
`jq --exit-status` of version 1.6 exits with 0 on empty input.

For new tests:

- Assert on the status that `wait_for_status` or `wait_for_partition_leaders` returns.
- `egress.pcap` grows in blocks of 4 MiB, so `wait_for_egress` returns only every 2.1 s at 5,000 packets/s.
  The wall clock test's steps take 2 s each, the controller's node timeout, so a small delay cost a whole
  block. In 1 of 4 runs without injection, only the final flush was left.

## Defects of the product

Both are fixed. The tests that show them are unchanged.

**`run` injects a fault when its packet is queued, and not when it is stamped.** The edge queues 16 MiB
per partition, which is the whole capture of `long-replay`. If the store nodes lag, the instance dies
before it has received a million packets, and `test_long_replay` fails. The first 15 runs all passed, but
one had only 1,075,065 replayed packets. Of 51 more, 4 had fewer than a million, all on 2 or 4 CPUs. `run`
now waits, while commits are withheld, until every offered packet is stamped. In alternating
runs on 2 to 4 CPUs:

| `run` | Runs below a million | Fewest replayed packets |
| --- | --- | --- |
| Does not wait | 3 of 32 | 701,665 |
| Waits | 0 of 32 | 1,132,481 |

A review found that a full window made this wait outlast the withholding, so nothing was replayed. Only
the first fault after `withhold_commits` now waits, and for at most half of the remaining time.

Stamps were not enough: the test then failed once at a load of 20, with 997,200 replayed packets. A leader
sends an instance at most 512 unfinished batches of a partition, so a slow instance never got the rest. The wait now lasts
until the last function has been sent every packet. With the instance stopped for 20 of every 23 ms, six
runs of each build replayed 0.42 to 0.87 million packets before, and 1.35 to 1.99 million after; false failovers add
to the 1.14 million. Only a `restart` waits, so that the other schedules still hit packets in flight.

**`init` can return before etcd has the cluster's summary.** The controller writes it in the background,
and no status depends on it. The next command then fails with "etcd holds no cluster; run `init` first".
With a proxy that delayed only that write by 0.5 s, `state` failed in 5 of 5 runs. It never happened
without the proxy. `gateway_test`, `etcd_tls_test` and `etcd_failure_test` run such a command. `init` now
waits for the summary.

## Left unchanged

These fail only on a machine that is far too slow, and a fix would change a limit or the timing.

- The demo needs 70% of the plan's rate, and 32 MiB of a download in 60 s. It missed the first twice and the
  second once, at a load of 250 to 400.
- `run` gives up after 20 s without progress, and a TLS handshake with etcd has 1 s. The first expired
  twice, and a handshake failed once. At that time most store nodes got 3 to 4% of a CPU.
- Four runs exceeded the stress script's own timeout of 280 s.
- `wait_for_events` assumes that a report is at most 1 s old. `commit_test` allows 0.5 s for batches that
  committed before the cut. The other calls of `wait_for_egress` have about 2 s or more to spare.
  `test_scale_out` must see its move within 15 s. None of these failed.

## Wrong guesses

- `commit_test` once released 7,705 packets without a majority, which looked like a violation of P1. But
  the stress script could send SIGCONT to a follower that the test had just paused. With a lock between
  the two, 0 of 40 runs failed.
- The lost majority test seemed to have 1 s to spare. With sleeps of 1.5 to 6.5 s, 0 of 24 runs failed,
  because a replay catches up slowly on a loaded machine.
- A later pause alone did not fail the wall clock test, in 18 runs: the replay usually takes longer to
  exit than one poll.
- `processes.json` and the target files are replaced atomically, and `events` skips a partial line, so
  reading them during a write is safe.
