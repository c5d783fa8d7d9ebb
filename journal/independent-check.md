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
