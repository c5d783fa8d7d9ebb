# The look-up proves "nobody", or names the next holder, for a packet just before a Stop

**Found by** an independent model-run test of the port look-up.

**Symptom.** A Stop followed the subscriber's last packet by 0.2 ms. For 27 of 40 packets, the look-up of the departure
time exited with 1.

**Cause.** A lease ends at the stamp of its release, but a packet may leave up to 50 ms after its own stamp without a
`packets_delayed` event.

**Fix.** The look-up lists each lease's end: a release, the NAT's removal, or the end of a gap that may hide a release.
It exits with 3 if one lies in the 50 ms up to its time, under any reported clock offset, and the answer does not name
that holder. A record that only gives a lease its first identity ends nothing, and capture time has no margin.

**On the way.** The first fix applied only if the look-up found no lease. It missed the microsecond of the release, a
release after a gap, the other blocks of a look-up without `--port`, and the next holder with a `block_reuse_delay`
below 50 ms. A margin after every allocation that follows a gap was dropped: it would hide the first packet of each such lease.

**Test.** `LeaseEndTest` and `PortLookupTest.PacketMayLeaveJustAfterItsLease`.

**Cost.** Status 3 for 50 ms after each lease, or after a change of its identity. Without `--port` that applies to the
whole address, and the other leases are still printed.
