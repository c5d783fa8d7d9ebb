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

The largest remaining gap is UDP through TUN. The same offload exists for UDP (`TUN_F_USO4`), but only
from Linux 6.2, and Debian 12 has 6.1. It was not tried.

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
