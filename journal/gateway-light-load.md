# The cost of a light load

## Problem

A NAT and a rate limiter behind one AF_XDP gateway took five times the CPU time of nftables with conntrackd at 50,000 packets/s. The comparison
has 100,000 TCP connections, 800 B packets, three replicas, two instances, encrypted links, and two CPUs for all of that. A cost is the CPU time of all
processes per packet, less that of the generator on a bare veth pair.

On a busy Zen 5 VM, the processes took 0.9 CPUs at 50,000 packets/s and 1.1 at 150,000. So 0.6 CPUs or more were fixed: 2,000 batches per second at about 300 µs,
each with ten messages that wake a sleeping process with cold caches, and 8,000 polls of the gateway. The median delay was 1.2 ms, and the limit for p99 is 5.

## Rule

A partition's flushes are `--latency-target` less twice its round trip apart. One round trip is the packet's own, and the other is the margin for its variation.
A loaded or distant cluster leaves nothing of the target, and gets the former 500 µs. A token bucket exempts eight flushes after a pause, so sparse packets do not wait.

Three things would have undone that:

- A frame left as soon as it had 64 kB *before* its payloads were omitted, and became a batch of its own. Full frames now wait for the flush, up to 384 KiB.
- The acknowledgement of outcomes left after 1 ms, and woke the leader. It now waits for the frame that is being filled.
- The thread polled every 125 µs. It now polls once per 256 packets, at least four times per target, and waits in `epoll` for the cluster between slow polls.

The round trip is sampled from a flush to the outcome of its first record. The last record's outcome would count the time to send the batch, which its first packet does not wait for.

## What each part gains

µs per packet on the busy VM, two alternating runs:

| | 50,000/s | Its median delay, ms | 200,000/s |
| --- | --- | --- | --- |
| nftables with conntrackd | 3.1, 2.1 | 0.1 | 3.4, 3.0 |
| Before | 15.6, 15.2 | 1.2 | 6.4, 6.0 |
| Held frames and acknowledgements alone (`--latency-target 0s`) | 15.2, 15.8 | 1.2 | 5.9, 7.9 (disturbed) |
| With the target of 4.5 ms, which also slows the polls | 8.9, 8.4 | 3.0 | 4.8, 5.0 |

A target of 5 ms gave a p99 of 5.5 ms, since the generator reads only every 500 µs. A trace of system calls also showed the thread leaving its polling mode whenever the
generator was descheduled for 2 ms, and then waking for each packet of the next burst. It now polls for 20 ms more. That was not measured by itself.

## What remains

Of the 8.4 µs:

| Part | µs | Its limit |
| --- | --- | --- |
| AF_XDP's copy-mode send, the generator's receive path, and XDP on veth | 1.8 | The kernel's; veth has no zero-copy |
| The gateway in user mode, and its datagrams | 1.4 | 0.7 at 200,000/s, with warm caches |
| The leader | 1.9 | 0.8 at 200,000/s |
| The instance | 0.9 | 0.7 |
| The first follower | 0.8 | 0.3 |
| The deferred follower and the standby | 0.8 | 0.3 |
| etcd, the controller and the collector | 0.8 | Fixed: 4% of a CPU |

The right column sums to 4.6 µs without the last row, which is already 1.5 times nftables: each packet's state changes reach three replicas and a standby, and conntrackd replicates only connections.
These were estimated, and not built:

| Idea | Gain, µs | Why not |
| --- | --- | --- |
| Defer the third replica and the standby for 16 ms while their backlog is small | 0.5 | It lengthens a failover's catch-up, and needs the fault tests |
| Heartbeats only on links without traffic; they are 1,600 of 5,000 messages per second | 0.3 | They take UDP, and the traffic TCP. Link health needs both |
| Ticks of 50 ms instead of 10 for the local etcd; measured as 0.6% of a CPU against 1.5% | 0.2 | A deployed etcd has 100 ms anyway, and a local restart would be slower |

## The gateway under `mobile`

On the busy VM, at 50,000 to 100,000 packets/s for each of two threads, `xdp-vxlan` takes 0.8 to 1.0 µs in the kernel's send and 1.3 to 1.4 in user mode. The latter is flat: all copies are 0.11 to 0.15 µs,
the first touch of a received frame 0.06 to 0.11, parsing 0.05, encryption 0.04, checksums 0.04, and the [merge of the queues](gateway-arrival-order.md) 0.04. `vxlan` takes 0.9 µs in `recvmmsg` and 1.4 in `sendmmsg`, of which
1.0 is veth and the router. Grouping a socket's datagrams by size, for longer GSO runs, could therefore save only a part of 0.4 µs, and was not built.

## Against af29a0e

Three alternating runs on the busy VM, as between hosts. All three targets were missed: 2 and 1 times the CPU time of nftables, and 3 times its connections.

| | nftables | af29a0e | Now |
| --- | --- | --- | --- |
| µs per packet at 50,000/s | 3.4, 3.7, 3.8 | 26.0, 26.2, 24.5 | 10.4, 12.3, 12.7 |
| Its p99, ms | 0.3, 0.3, 0.7 | 3.9, 2.6, 2.5 | 4.5, 4.7, 4.8 |
| µs per packet at 200,000/s | 2.2, 3.3, 2.5 | 13.3, 14.2, 11.3, all with loss | 5.5, 6.6, 6.4 |
| Its p99, ms | 3.9, 5.5, 5.5 | 67, 105, 187 | 11.6, 5.2, 5.7 |
| Thousand connections per second, of 100 offered | 50, 45, 53 | 78, 98, 45; two with loss | 98, 99, 49 |

`scripts/gateway-load mobile xdp-vxlan 2` with 100,000 flows, in µs per packet:

| | af29a0e | Now, `--latency-target 0s` | Now |
| --- | --- | --- | --- |
| Gateway at 100,000/s | 5.6, 4.7, 4.3 | 4.7, 5.2, 4.4 | 5.8, 5.7, 5.8 |
| Cluster at 100,000/s | 17.7, 19.6, 19.2 | 14.9, 14.1, 13.8 | 10.8, 10.1, 10.9 |
| Gateway at 300,000/s | 3.8, 3.3, 3.0 | 2.9, 3.2, 3.3 | 3.7, 3.7, 3.6 |
| Cluster at 300,000/s | 7.1, 9.7, 9.8 | 7.3, 6.9, 6.8 | 6.6, 6.1, 5.8 |

So the target makes the gateway itself *costlier*, by 0.3 to 1.4 µs, and the sum cheaper. Two profiles showed no single cause; a packet that has waited has probably left the cache.
Two earlier runs of that script, one of each version, ended without a result on the saturated machine, and their output was not kept.

**The price.** With `scripts/gateway-tcp` on one thread and four partitions, the goodput did not change beyond the noise. At 5% of it, the CPUs fell only from 0.63 to 0.53, while
the light subscribers' round trip rose from 1.2 to 5.5 ms. Each partition then has few packets to join. An operator with idle CPUs may prefer `--latency-target 0s`.
