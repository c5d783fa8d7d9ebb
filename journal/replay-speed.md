# The speed of `run`, `replay`, `state` and `events`

All times are from 16 vCPUs of a Zen 5 VM that other builds and tests shared, at load averages of 5
to 80. Equal runs differ by a factor of two or more, so only large differences mean anything.

## A wrong guess: held replies

`run` sent 3 million packets at 126,000 to 155,000 packets/s, and the held first replies were blamed.
But the replay thread used 22.8 s of CPU in a replay of 21.6 s. Its profile had 58% in `write`, and
51% in zeroing new pages of the page cache: it wrote each packet twice, to `egress.pcap` and to the
record, and this VM pays a host fault for each page that it has not used lately. The generated
handshakes follow their first packets by 300 ms, so hardly any reply waits.

Writing 2 GiB in blocks of 4 MiB, single runs:

| Method | GB/s | CPU s |
| --- | --- | --- |
| `write`, one thread; three runs | 2.1, 1.2, 2.5 | 1.0, 1.8, 0.8 |
| `write` after `fallocate` | 3.9 | 0.6 |
| `write`, four threads | 0.27 | 22 |
| `write`, then `sync_file_range` and `POSIX_FADV_DONTNEED` | 1.4 | 1.5 |
| `mmap` with 1, 4 and 8 threads | 0.2, 0.7, 3.4 | 10, 8, 1.2 |
| `O_DIRECT` with 1 and 4 threads (chosen, with one) | 2.9, 2.9 | 0.09, 0.12 |

The cached methods depend on which pages they happen to get. Direct I/O does not.

## Changes

| Change | Evidence for it by itself |
| --- | --- |
| The verifier rebuilds records from the capture, so `run` writes a record only to keep it. The other files are written in a thread, by direct I/O beyond 64 MiB | `write` fell from 58% of the thread's profile to nothing |
| Parsing and flow lookups run before the replay, in parallel by partition | They were 5% of the old profile |
| `std::copy_n` on pointers for packet bodies. For spans, `std::ranges::copy` of libstdc++ 12 compiles to a loop of 16-byte moves | The copying functions fell from 9% to about 6% |
| The capture's parser prefetches 8 kB ahead | It fell from 7% to 2% in one profile, and had 26% in a later one with a capture just read from disk |
| The state, `packets.csv` and event searches are formatted on every CPU | A million events: 6.0 to 0.9 s, at equal CPU time |
| `events` tests the timestamp before it parses a line | `--since`: 5.5 to 1.1 s of CPU |

The first four were not timed apart. Together, alternating, on 3 million packets (the new program
also had an hour of changes to the nodes):

| | Wall time, s | Packets/s | CPU of all processes, s |
| --- | --- | --- | --- |
| Before | 41.8, 14.4, 19.0 | 83,000, 308,000, 211,000 | 102, 60, 70 |
| After | 12.3, 8.0, 8.8 | 453,000, 675,000, 536,000 | 37, 37, 37 |

`packets.csv` was equal in its first six columns, and the state apart from its order in shards and the
times of two scan blocks, which depend on the shared order.

The cost is that the next reader of a large file reads it from disk. The first `verify` of that
record takes 5.3 s instead of 1.9, after a `replay` of 11.2 s instead of 18.8.

## What bounds it now

A packet of 800 bytes is copied four times in the replay thread, and once to the disk at 2.9 GB/s,
which allows 3.6 million packets/s. The thread takes about 1.3 µs for each packet, and each of the
three store nodes of the default configuration about as much. Several replay threads would help only
with more store nodes, and were not built. With 20 million packets and 4 million flows, single
runs gave 162,000 packets/s at a load average of 80, and 884,000 at about 8.

## Sparse captures

These are a chain of round trips, at least one for each stretch of the skew. 30,000 packets at one
per second, `--max-skew 32s`, 11 nodes, alternating, in seconds:

| Variant | Replay time |
| --- | --- |
| Unchanged | 6.4, 11.4, 7.6 |
| A tick with each batch of packets, so that the others may advance further (removed) | 8.4, 7.9, 10.3 |
| That, and polling nodes | 4.1, 7.0, 3.7 |

`run` therefore polls for a long capture if each node can have a CPU. Without any skew limit the
same capture took 1.3 and 1.5 s against 2.5 to 7.2 s, so the limit is most of the cost. A larger
default would change results, and was not chosen.

## A capture that is not cached

`run` on 20 million packets took 89 s, of which the traffic was 23 s. In a profile of a smaller run,
the capture's parser took 11 s in user mode: the first access to each page that the disk had filled
faults on the host. `MappedFile` now touches every page on all CPUs first. Loading 2 million packets
fell from 6.5, 6.5 and 6.4 s to 2.4, 2.6 and 2.5 s, alternating. An earlier test had shown no gain,
probably because it deleted each capture just before the next, which then got the same pages.

## Small captures

A small run takes 0.4 to 1.2 s, of which the replay and the verification take under 50 ms. The rest
is starting the cluster. 5,000 rules add about a second, because `run` compiles them before the
instances do.
