# Lending pages to the kernel

## Problem

With polling, store nodes saturated at 2.6 Mpps. Their profile was memory traffic: `clear_page_erms`
19%, `_copy_from_iter` 16%, `memmove` 14%, `_copy_to_iter` 7%. A leader sends each packet four times
(two followers, the IDS, the edge), and the kernel allocated, cleared and filled pages for each.

## Options

- **`MSG_ZEROCOPY`** copies on loopback, as the kernel documents. Not tried.
- **`vmsplice` and `splice`** put references to the sender's pages into the socket. Chosen for TCP.
- **The same for UDP** has no moment at which a duplicate datagram is known to be gone. Not tried.
- **Receiving datagrams straight into the log entry** saves a copy between two cached buffers, about
  4% of a store, but limits a batch to 64 kB. Not built.

The trap: a TCP acknowledgement does not free the pages. On loopback they sit in the receiver's queue
until it reads them, so a paused follower could read a buffer that the leader had reused, and apply
garbage. Each frame therefore says how much its sender has read, and a closed connection keeps its
pages until the peer closes too. Two unit tests hold exactly these cases.

## Gain

One binary with a switch, alternating, 3 Mpps for 2 s, 400,000 flows, Zen 3 VM:

| | p50 | p99 |
| --- | --- | --- |
| Copying | 141 ms, 118 ms (saturated) | 468 ms, 432 ms |
| Lending | 49 ms (the machine's first run), 6.9 ms, 5.1 ms | 219 ms, 18.7 ms, 12.1 ms |

At saturation a store's cost fell from 4.4 to 3.3 µs per packet, polling included; that figure also
contains the change that receives a large message straight into the buffer that keeps it.
`clear_page_erms` fell to 0.5% and `_copy_from_iter` to 4.5%. The bottleneck moved to the IDS.

Part of the page clearing was heap growth: a backlog needs new memory, first touches are slow in a VM,
and that deepens the backlog. Overload is therefore abrupt rather than gradual.

## When a connection fails

A timeout or a reset does not prove that the peer has stopped reading: a paused process on the same
kernel can still read its queue. Keeping the pages forever would leak megabytes per failure. So the
sender keeps them for 120 s, and a receiver that was paused for over 60 s discards that input. My first
version closed every connection after such a pause, which would have ended long trials of
`bench-generator`. Frames now say whether their sender lends, and it lends only once the peer has read one.

## The rules as implemented at commit deb23283

On a plaintext connection, a store node passes large output to the kernel by reference, and keeps those pages unchanged until the
peer has read them, or for 120 s after a connection fails. A process that was paused for over 60 s therefore
closes those connections unread.
