# Arrival times for TUN, and one order for several queues

Both bugs had been argued to be inherent limits, and a review refuted that: the kernel knows when each packet arrived.

## TUN: the time of a packet that has waited

A read of a TUN device has no timestamp. After a pause the limiter saw the backlog as one burst, and dropped packets of a subscriber
within its plan. These options were weighed by the kernel's interfaces, and only the last was built.

| Option | Objection |
| --- | --- |
| A tc program appends the time | `bpf_skb_change_tail` ends a packet's segmentation offload |
| It prepends the time, or pushes it as a VLAN tag | Every other reader of the device, such as an older gateway, gets changed packets. Before Linux 6.6 the program outlives a crashed gateway |
| The steering program logs the times in a map | A device has one such program, so a second gateway takes the first one's log away. It needs `CAP_BPF` |
| Spread the backlog over the pause | A real burst would pass the limiter |
| **A packet socket's ring records 64 bytes and the time of each packet** | It needs `CAP_NET_RAW`, and 256 bytes per entry |

**Rule.** A queue yields a subsequence of the device's log, so its reader searches forward from its previous match. Equal packets match in
order. The entries of dropped packets could match later equal ones, so an empty queue moves its cursor to the end of the log.
The ring does not overwrite: it keeps the start of a pause, as the queues do.

**Limit.** The ring is finite. If a flood fills it during a pause, later packets in other queues arrive when they are read. The gateway then also reports a loss,
unless the flood was for another gateway.

**Test:** `TunInterfacesTest.PacketHasTheArrivalTimeOfTheKernel`, with equal packets, four queues and an overflow.

## VXLAN and AF_XDP: a flow in several queues

Routers and adapters hash a fragment without its ports. [Steering](bugs/fragment-flow-order.md) cannot repair that: a joined datagram holds several
flows, one reader limits the rate, and an AF_XDP frame must stay on its queue. One thread with several AF_XDP queues had the bug too.

**Rule.** The thread that sends a pair of addresses to the cluster takes their packets in the order of the kernel's timestamps. It takes one only when
every thread has handed off all that arrived earlier, which is that thread's *watermark*. A polling thread publishes its watermark after each poll. For a
sleeping one, the consumer tests its descriptors with one `poll`; waking all threads for each packet would multiply the cost of a light load.

Socket timestamps are on the wall clock. Each thread used to measure the offset by itself, with an error of any interruption between two clock reads. A process now has one offset.

**Cost.** A packet waits for one more poll, a thread copies its own packets as it does those for others, and a stalled thread delays all packets instead of
its share. A device with one queue, and TUN, need no merge.

**Limits.** Two hardware queues have no common order before the kernel's timestamp, so "A, then B" and "B, then A" are the same input. After 64 MiB have
waited for a stalled thread, the earliest packets leave without its watermark instead of being dropped.

**Tests:** `VxlanInterfacesTest.FlowKeepsItsOrderWhateverItsOuterSourcePorts`, `ArrivalMergerTest`, `InputWatermarksTest`.
