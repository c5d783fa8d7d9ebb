# The gateway's roofline on veth

## Problem

A gateway core forwarded 1.11 times the packets of commit 8ec9552, against a target of 2, and `mobile` through a
gateway had no measured rate. All figures are from `scripts/gateway-load` on a 32-core Zen 5 VM. The same binary gave
0.33 to 0.42 Mpps on one core in different runs, so shares of a profile decided more than rates did.

## The limit

| Part of one saturated thread, after polling was added | Share | µs per packet |
| --- | --- | --- |
| The routers' receive path, which veth runs on the sender's CPU: a second buffer, two copies, one NAPI poll per frame | 58% | 1.7 |
| The rest of AF_XDP's copy-mode send | 18% | 0.55 |
| Datagrams to the cluster, half of it waking the leaders | 12% | 0.35 |
| User mode | 10% | 0.3 |

The first two rows are the kernel's price for a frame on veth. They allow 0.44 Mpps, which is 1.55 times the 0.28 of 8ec9552,
so no gateway that sends through AF_XDP reaches 2 here. Zero-copy removes both rows, but veth has none.

## What was tried

| Change | Result |
| --- | --- |
| Poll under load, with the sockets removed from epoll (164c907) | 0.28 to 0.34 Mpps. A watched socket's wait queue was notified for each frame. Eight socket-mode threads at 1.2 Mpps took 5.9 cores instead of 7.6 |
| A separate sending socket on the same queue | No gain; removed. It shares the queue's buffer pool |
| Sending on a queue that receives nothing (c97bd5a) | Per core, with two threads: 384, 337, 363 and 406 thousand against 327, 343, 308 and 347. The sending and the receiving CPU had contended for the pool's cache lines. This changes the test network, not the gateway |
| Deferring the veth interrupts by 100 µs | No gain; removed |
| Prefetching received and handed-over packets (20ed710) | `memmove` fell from 4.7 to 2.6% of eight threads |
| A table of last address bytes before the filter's hash lookup (20ed710) | The lookup was 2% with `xdp-ethernet`. Not measured afterwards |

Three alternating runs at e1b2112, while the host withheld up to half of a CPU:

| | 8ec9552 | Now | Ratio |
| --- | --- | --- | --- |
| Thousand packets per CPU second, one thread | 196, 239, 230 | 273, 300, 321 | 1.40, 1.25, 1.40 |
| The same with `THREADED_ROUTER_NAPI=1`, on a busy machine | 439, 457, 453 | 508, 541, 586 | 1.16, 1.18, 1.29 |
| Mpps with eight threads; the ratio is to one thread | | 1.39, 2.26, 2.38 | 7.0, 8.1, 7.5 |

The best runs of any time were 2.43 Mpps with eight threads and 0.42 with one, a ratio of 5.8.

## `mobile`

The first run reached 2 Gbit/s and dropped packets as `queue_full`. The handoff queue counted the capacity of its buffers,
and reused buffers are large and nearly empty, so a stall of milliseconds could fill it. A backlog is now concatenated.

| Set-up | Result |
| --- | --- |
| Combined layout, 12 threads, no pinning, 1 million flows | 11 Gbit/s, a median of 18 ms, and loss, with a third of the CPUs idle |
| 8 threads, everything pinned | 12.3 Gbit/s, a median of 4.2 ms. First touches of memory took 18% of the cluster's time |
| 9 threads, `up --prefault`, 4 million flows | No loss in trials of 2 s up to 16.0 Gbit/s. The p99 was 3.6 ms at 6.1 Gbit/s, 9 to 19 ms up to 14.2, and 41 ms at 16.0 |
| The same at 4f5bd74 | No loss up to 15.9 Gbit/s. The p99 was 6.1 ms at 6.1 Gbit/s, 11 at 9.2, 27 at 12.3 and 37 at 15.9. A run that went on to 20 Gbit/s failed |
| 10 threads, closed loop | 14.5 Gbit/s without loss. Store nodes shared CPUs with instances |
| 10 threads, 9 router threads, up to 20 Gbit/s offered | Loss in both runs, with at most 17.5 and 15.7 Gbit/s |

At 16 Gbit/s a packet costs 2.9 µs in the gateway, about 2.6 in the routers and 3.8 in the cluster. So 20 Gbit/s needs 30 of the
32 cores without any imbalance, 14 of them for veth. After a lost SYN a router's stream waits 2 s, so trials after a loss say little.
