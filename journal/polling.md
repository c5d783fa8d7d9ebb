# Polling instead of sleeping

## Problem

At 0.6 Mpps the baseline's 12 store nodes used 9 cores and the median latency was 5 to 6 ms. The top
symbol of a store's profile, at 19%, was `_raw_spin_unlock_irqrestore`: the end of waking the receiver.
A two-process microbenchmark (single runs, Zen 5 VM, other load present) confirmed it:

| 2 kB message | `send`, receiver asleep | `send`, receiver polling | Round trip, asleep | Round trip, polling |
| --- | --- | --- | --- | --- |
| TCP | 19.8 µs | 9.9 µs | 82 µs | 23 µs |
| UDP | 20.2 µs | 6.8 µs | 64 µs | 15 µs |

A batch takes about 30 sends and 22 serial hops, so wake-ups dominated both cost and latency. The same
test showed UDP only 10 to 20% cheaper than polled TCP at 60 to 250 kB, so a UDP transport with its own
flow control was not built.

## Options

Zen 3 VM, 32 vCPUs, one run each unless a range is given.

| Change by itself | Before | After |
| --- | --- | --- |
| Cubic instead of BBR, system-wide, 0.6 Mpps | p50 5.9 ms, p99 25.7 ms | p50 4.9 ms, p99 13.8 ms: within the noise |
| Pinning without polling, 2 Mpps | p50 14.8 ms | p50 17.0 ms: no gain |
| Pinning and polling, 0.6 Mpps (with Reno, a larger allocator cache, 12 partitions and 400,000 flows; not separated) | p50 4.9 to 5.9 ms | p50 0.87 ms |
| 128 or 512 `pause` instructions between polls, for the sibling hardware thread, 3 Mpps | p50 12 to 25 ms | 8 to 19, and 14 to 18 ms: within the noise; removed |

The loop yields between polls, so two header-only instances can share a CPU. Three per CPU caused 100
false failovers at 4 Mpps.

## Decision

`--busy-poll` is off by default, because on shared CPUs it takes time from the processes that have
work. `bench` turns it on when every busy process can have a CPU. Its cost is that CPU time no longer
shows load: packets per core-second is then just the rate divided by 31.

Connections use Reno because BBR paces bursts and periodically shrinks its window. That is from its
documented behaviour; the measurement above does not prove a gain.
