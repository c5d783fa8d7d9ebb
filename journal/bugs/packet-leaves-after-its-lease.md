# The look-up proves "nobody" for a packet just before a Stop

**Found by** an independent model-run test of the port look-up.

**Symptom.** A Stop followed the subscriber's last packet by 0.2 ms. For 27 of 40 packets, the look-up of the departure
time exited with 1.

**Cause.** A lease ends at the stamp of its release, but a packet may leave up to 50 ms after its own stamp without a
`packets_delayed` event.

**Fix.** A look-up that finds no lease exits with 3 if one ended in the 50 ms before its time.

**Open.** The margin omits the microsecond of the release itself. It does not apply if the look-up finds another lease:
that of another block without `--port`, or the next one with a `block_reuse_delay` below 50 ms.
`LeaseEndKnownIssueTest` shows it.

**Test.** `PortLookupTest.PacketMayLeaveJustAfterItsLease`.

**Cost.** Status 3 instead of 1 for 50 ms after each lease.
