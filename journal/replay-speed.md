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

## A second pass

Three alternating runs each, on 16 vCPUs at load averages of 10 to 40.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| The replay thread uses the prefaulted heap. Clearing pages was 19% of its profile | `run`, 3 million packets: thousands of packets/s | 532, 536, 583 | 575, 582, 627 |
| | Wall time, s | 9.7, 8.2, 7.4 | 8.5, 7.5, 6.8 |
| Strings, counts and objects are serialized without `dump`; IPv4 addresses with a compiled format | `state --json`, 1.8 million rows: CPU s | 6.2, 6.2, 6.4 | 4.5, 4.1, 3.7 |
| `events` validates a line that it only prints, and builds no document | A million events: CPU s | 6.0, 5.6, 5.1 | 3.9, 3.5, 3.7 |

The thread's profile is now flat. Its largest parts are copies (9%) and the packets' digests (7%).

`std::thread::hardware_concurrency` ignores the CPU affinity, so `run` had let 19 nodes poll on 2 CPUs.
I expected the correct count, which turned polling off there, to be faster. It was slower, because a
polling node yields. `run` now polls for a sparse capture on any number of CPUs. 5,000 packets at one
per second, in seconds:

| CPUs | Sleeping nodes | Polling nodes |
| --- | --- | --- |
| 2 | 11.2, 11.0, 10.1 | 7.0, 6.6, 7.6 |
| 4 | 8.4, 10.7, 9.9 | 6.2, 3.4, 4.9 |
| 8 | 11.2, 12.4, 14.1 | 8.8, 9.4, 9.5 |
| 16 | 9.2, 10.1, 11.3 | 3.9, 7.0, 7.9 |

| Not kept | Result |
| --- | --- |
| Polling for a short capture too | 200,000 packets: 1.42, 1.05, 1.24 s of traffic against 1.12, 1.11, 1.03 s, for up to twice the CPU time |
| One allocator arena, or no huge pages, for a faster start. One profile of a small run had 59% in clearing pages | 0.38 to 0.48 s in every variant. That profile had met pages that the VM had returned to its host |
