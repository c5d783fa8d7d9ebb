# Gateway I/O, MTU and fragments

## The cost is the kernel's, per packet

A profile of the gateway under iperf3 puts 81 to 90% of its time in the kernel, mostly below the
write: with namespaces on one machine, routing and the receiver's TCP run inside that call. So the
lever is packets per trip through the stack, and not the gateway's own code.

Each option was measured by itself, with the chain replaced by a direct loop: one TCP download for
2 s, three alternating runs, on a shared 32-core VM at a load average of about 70.

| Variant | Gbit/s | Gateway CPU per packet, µs |
| --- | --- | --- |
| TUN, one read and one write per packet | 0.52, 0.57, 0.66 | 11.4, 10.8, 10.3 |
| TUN, reads of 64 kB only (TSO, split in the gateway) | 0.75, 0.65, 0.76 | 7.7, 9.7, 8.4 |
| TUN, joined writes only | 2.80, 2.27, 2.34 | 2.9, 3.4, 3.5 |
| TUN, both (chosen) | 3.55, 3.27, 4.26 | 2.1, 1.9, 1.7 |
| VXLAN, `sendmmsg` and `recvmmsg` | 0.35, 0.45, 0.39 | 16.7, 15.0, 15.3 |
| VXLAN, also `UDP_SEGMENT` (chosen) | 1.50, 1.36, 1.26 | 5.2, 6.3, 6.7 |

Earlier, at a load average of about 7, the same loop carried 4.5 to 6.4 Gbit/s through TUN, and 1.4
through VXLAN, where the peer's kernel still handles each frame singly.

Segments are joined only if splitting gives the same bytes again, which a seeded test checks. That
includes verifying each checksum first; otherwise joining would repair a corrupt segment.

## Joining UDP and interleaved flows

With the chain in place, 40 to 80% of a gateway's samples were below its writes, mostly in the routers'
and hosts' stacks and in waking iperf3. `gateway-bench` now steers that work to other CPUs (RPS) and
turns on GRO where a real interface has it. By itself, in one pair of runs, that raised the figure from
86,000 to 183,000 packets per core-second for a VXLAN download, and from 168,000 to 195,000 for TUN.
It is a change of the measurement, and not of the gateway.

Then three changes: the coalescer keeps 64 flows open instead of one; it joins UDP where the kernel has
`TUN_F_USO4` (Linux 6.2; Debian 12 has 6.1, and goes without); each VXLAN peer has its own send queue,
so that acknowledgements for one do not end the runs for the other. Each affects other rows. Thousands
of packets per gateway core-second, three alternating runs, 16 vCPUs at load averages of 42 to 79:

| Traffic | Change | Before | After |
| --- | --- | --- | --- |
| TUN, TCP download | 64 flows | 187, 125, 242 | 285, 250, 187 |
| TUN, TCP upload | 64 flows | 229, 210, 186 | 153, 308, 387 |
| TUN, UDP 1,400 B | UDP, with 64 flows | 133, 144, 79 | 255, 239, 194 |
| TUN, UDP 64 B | UDP, with 64 flows | 119, 166, 231 | 504, 410, 597 |
| VXLAN, TCP download | Queue per peer | 287, 128, 248 | 323, 262, 559 |
| VXLAN, TCP upload | Queue per peer | 298, 292, 283 | 387, 259, 232 |
| VXLAN, UDP 1,400 B | None | 186, 297, 369 | 333, 330, 300 |
| VXLAN, UDP 64 B | None | 674, 691, 372 | 535, 716, 696 |

Only the UDP gains through TUN exceed the noise. No gateway was saturated, since the clients and the
cluster lacked CPU time. Afterwards 71 to 75% of the samples are in the kernel: copies, interrupts to
other CPUs, and one `read` for each packet that the sender did not segment. io_uring was not tried,
because entering the kernel was a small part of those calls.

A later run at a load average of 10 saturated the gateway, and gave the figures in docs/gateway.md.
Its UDP rows for TUN, 135 and 295, are below those above. The cause was not examined, and the old
program was not run at that load.

## The MTU is enforced before the chain

After the NAT, an ICMP error would quote translated addresses and have to go back through the chain,
and fragments made there could collide in IP identification between subscribers on one public address.
The chain never changes a packet's size, so the check moved to ingress, where neither problem exists.

## Early fragments are released, never dropped

Refusing new fragments at a limit lets a flood lock everybody out. Evicting from the largest holder
fails against forged sources, where the honest subscriber is the largest. Oldest first, per subscriber
and in total, only shortens the wait. An evicted fragment goes on to the chain, so IPv6 and a datagram
whose first fragment took another gateway still pass, and the chain names the reason for any drop.

## A hang that was a kernel oops

Under a UDP flood the VXLAN gateway stopped, with no message and no CPU use. The first guess, an
overflowing timeout in the event loop, was wrong: the main thread was a zombie, and `dmesg` showed
`kernel BUG at mm/usercopy.c` below `put_cmsg`. On that Linux 7.3 kernel the control message of
`SO_RXQ_OVFL` fails the hardened usercopy check once the socket has dropped a datagram. The drop count
now comes from `SO_MEMINFO`, and a unit test overflows the buffer.

## A profile of each row

A later profile of the gateway's CPU, through one `gateway-bench all` at a load average of 42, had 16 to
37% of the samples in user mode. The largest kernel items were copies (11 to 19% for large packets), the
interrupts with which RPS wakes other CPUs (11 to 17% with TUN), and `tun_do_read` (10 to 12% for UDP). Nothing
was changed: the kernel's share is divided only by more gateways.

## Bounds of the queues and of the address plan

- A stalled partition's packets first wait in order, in its share of 256 MiB per thread (1 to 16 MiB), and then in fair queues of up to 80 MiB, and 256 MiB per thread.
- Early fragments take at most 64 MiB in all. Time in which the gateway is paused does not count towards their timeout, and the NAT keeps the datagram meanwhile.
- With VXLAN and AF_XDP the queues are merged by the kernel's arrival times, so a stalled thread delays the others' packets, up to 64 MiB each. What an adapter reorders before the kernel stays reordered.
- AF_XDP threads send on the last queues, which is faster if those receive nothing. A gateway that finds added queues warns and withdraws its routes.
- The gateway follows a falling MTU within 250 ms, down to 1280. Without checksum offload turned off behind a veth device, joined TCP segments are cut at 1,280 bytes.
- The voters of partition 0 confirm five times a second that the address plan is current, which holds for 2.4 s. A reload of prefixes takes effect 2.5 s after a majority of them have it, so it waits for no edge.
- The access router needs a route of each public prefix's own length, because only that one is withdrawn by BFD when a host loses this router. The NAT waits for no router.
