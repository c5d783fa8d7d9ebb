# Tests fail now and then on a slow machine

**Found by** repeating the tests on real processes beside heavy load, after a CI run of 54d92a3 failed. The end of that run's log
did not name the failed test, so `scripts/test` now repeats each failure last.

**`port_record_test`** failed in three of four runs at a load average of 150 to 200: 1 to 5 of about 170 look-ups exited with 3. None was wrong.

*Cause.* It required an answer 50 ms after the client had received a lease's first packet. If the cluster still reported a delay that
spanned the handover then, the documented status is 3. A stall of 100 ms in any partition was enough.

*Fix.* Status 3 is accepted only if a reported delay of the address's partition spans both the handover and the look-up's time, and for under half of the look-ups.
A first repair moved the times out of every delay. An independent model-run review showed that it excused too much and still failed.

**`limits_test`** killed the store node when it had printed its ID, and a thread had not always written the warnings by then. It now reads
the log up to the line that follows them.

**`GatewayDemo`** required 14 Mbit/s of one TCP connection on a plan of 20 Mbit/s. With 20 to 40% of CPU steal it got 6 to 11 in six
runs, and 8 to 17 with 2b51db1: the host's congestion control, BBR, backs off behind a policer with jitter.

*Fix.* UDP at twice the rate must get 16 Mbit/s, and TCP only 4, which is less strict for TCP. The upper bound of both is unchanged unless
the cluster reports a wait. It is then the documented one, for a wait of at most 1 s.

**`GatewayDemo`'s `traceroute --icmp`** showed no third hop in about 1% of runs. The replies had arrived intact. `strace` showed traceroute in a
loop of `POLLERR` with an empty error queue: Linux queues an ICMP error before it sets the socket's error. Each hop now has its own process.

**`saturation_test`** starts 96 nodes on all CPUs, which stalled the tests beside it. It now runs alone.
