# Failover between gateway hosts

With static multipath routes, the death of one of two hosts cut 24 of 32 flows: a flow dies if either direction
hashes to it. Commits `cb2d004`, `6bfc954` and `5d37a6b`.

## Devices carry the gateway's health to BIRD

| Option | Why not |
| --- | --- |
| The gateway runs `birdc enable` and `disable` | A crash leaves the routes announced |
| BFD in the gateway | A second implementation of a protocol, for a signal within one host |
| The gateway installs its prefixes as routes | Which prefixes to attract is policy, and a host that has lost one router would still attract from the other |

The gateway owns TUN devices, which the kernel deletes with the process. BIRD passes each router's routes to the other,
and resolves their next hops through those devices, so a route needs both the gateway and the far BFD session. A crash loses
31 to 117 ms. A stopped process keeps its devices, so a POSIX timer sends SIGKILL after 3 s.

One device was not enough. "All partitions answer" would turn one dead partition into a withdrawal by every gateway,
and "any answers" keeps a half-connected host in use. The second device only lengthens the AS path.

## A routing rule prevents leaks

An XDP program that outlives the process would drop transit traffic, but its list of the host's addresses would
go stale and could lock out SSH. Refusing to start with forwarding enabled misses a container runtime that enables it later.
A blackhole rule after the local table has no state.

## The measured loss

With BFD at 5 × 40 ms, a killed host lost 214 and 236 ms, but 387 on two cores at a load average of 100. At
5 × 30 ms the same cores gave 177 to 463 ms, and some runs stalled for seconds, until connections timed out and the watchdog fired.

The first guess, to give the whole demo a lower nice value, changed nothing: with the kernel's autogroups, a nice value counts only
within one session. So BIRD had been waiting for CPUs, while the sender's nice value starved the gateways in its own session. BIRD and the sender
now have real-time priority. The demo also ends a dead host's processes only after the routes have moved, because all its hosts share one
kernel's routing lock; that effect was not measured by itself. Four runs at load averages of 125 to 158 then lost 165 to 244 ms. The
packets in flight in the dead gateway count too, so a slow cluster adds its delay.
