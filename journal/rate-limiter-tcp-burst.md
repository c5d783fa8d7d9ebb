# The burst that one TCP download needs

The docs recommended 100 ms of the rate, from a vendor's rule of thumb. A trial with Linux's TCP got 43 to 59% of plans up to 5 Mbit/s.

`scripts/policer-bench` ran one iperf3 download per subscriber through a TUN gateway, for 30 s after 10 s that it omits. The kernel
had no netem, so a script delays the acknowledgements. These are single runs on a shared, busy machine, with Linux 7.3. Each cell has the
percentage of the rate for CUBIC with an added round trip of 0, 40 and 150 ms, and then for BBR at 40 ms.

| Rate | 100 ms | 250 ms | 500 ms | 1 s | 2 s |
| --- | --- | --- | --- | --- | --- |
| 128 kbit/s | 45, 30, 54, 32 | 85, 84, 94, 83 | 100, 100, 99, 100 | 100, 100, 100, 100 | 100, 100, 100, 100 |
| 512 kbit/s | 47, 97, 91, 100 | 100, 99, 98, 100 | 100, 100, 100, 100 | 100, 100, 100, 100 | 100, 100, 100, 100 |
| 1 Mbit/s | 51, 98, 95, 100 | 100, 100, 98, 100 | 100, 100, 99, 100 | 100, 100, 100, 100 | 100, 100, 100, 100 |
| 5 Mbit/s | 70, 100, 97, 99 | 100, 100, 89, 100 | 100, 100, 99, 100 | 100, 100, 101, 100 | 100, 100, 101, 100 |
| 20 Mbit/s | 100, 98, 87, 99 | 100, 99, 89, 100 | 100, 100, 92, 100 | 100, 100, 99, 100 | 100, 100, 100, 99 |

A second sweep had Reno in place of BBR.

| Rate | 1 MB | 500 ms | 1 s |
| --- | --- | --- | --- |
| 32 kbit/s | 81, 66, 99, 68 | 59, 74, 67, 74 | 99, 100, 101, 99 |
| 64 kbit/s | 100, 99, 101, 100 | 100, 101, 92, 101 | 100, 99, 101, 101 |
| 50 Mbit/s | 100, 94, 84, 86 | 100, 96, 90, 101 | 100, 99, 99, 101 |

Three things seem to limit TCP; none was traced. The bucket overflows during a retransmission timeout of 200 ms, which explains why the
*shortest* round trip is worst at 100 ms. It overflows while the window recovers over several long round trips. And it needs room for about
three packets. The low values of 32 kbit/s with 1 MB omit the first 10 s, in which that download got 250 s of its plan.

Only 1 s reached 95% in every case. So `check` warns below 1 s or 4,500 bytes, and a configured `rate` without a `burst` gets 1 s, or
the earlier 1 MB if that is more. With neither key, the limit is still 50 Mbit/s and 1 MB, which existing configurations and the
benchmark's description rely on. That pair gives 84 to 100%.
