# Three tests fail now and then on a slow machine

**Found by** repeating the tests on real processes beside heavy load, after a CI run of 54d92a3 failed. The end of that run's log
did not name the failed test, so `scripts/test` now repeats each failure last.

**`port_record_test`** failed in three of four runs at a load average of 150 to 200: 1 to 5 of about 170 look-ups exited with 3. None was wrong.

*Cause.* It required an answer 50 ms after the client had received a lease's first packet. If the cluster still reported a delay that
spanned the handover then, the documented status is 3. A stall of 100 ms in any partition was enough.

*Fix.* No look-up at the original times may be wrong, as before. A time inside a reported delay must be answered from that delay's
end on, and delays may cover at most a fifth of the leases entirely.

**`limits_test`** killed the store node when it had printed its ID, and a thread had not always written the warnings by then. It now reads
the log up to the line that follows them.

**`GatewayDemo`** required 14 Mbit/s of one TCP connection on a plan of 20 Mbit/s. With 20 to 40% of CPU steal it got 6 to 11 in six
runs, and 8 to 17 with 2b51db1: the host's congestion control, BBR, backs off behind a policer with jitter.

*Fix.* It sends UDP at twice the rate and requires 16 Mbit/s. The upper bound is unchanged unless the cluster reports a wait, and then
it is the documented one. It passed 24 of 24 runs under such load.
