# After a gateway's long pause, the look-up proved "nobody" for packets that it sent

- **Found by:** an independent model-run test of the clients' record.
- **Symptom:** A gateway resumed from a pause of 34 s, and sent the packets whose outcomes had waited in its socket. Their leases had ended 19 s
  earlier, and the look-up exited with 1 for 10 of 12. A `recover` during a shorter pause had the same effect.
- **Cause:** Only the leader reported delays. It stopped when it discarded the silent gateway's outcomes after `--edge-timeout`, or
  lost them in a recovery.
- **Fix:** A gateway that finds a gap of 1 s between two polls tells each partition that had packets in flight how old their stamps may be.
  It repeats that until it has heard from the leader a second later. The leader logs `packets_delayed`.
- **Rejected:** Only discarding the datagrams that waited. A loaded gateway is often paused between reading an outcome and sending its packet.
- **Test:** `EventLogTest.ReportsPacketsThatLeaveAGatewayAfterItsSessionHasExpired`.
- **Rerun:** None of 45 look-ups is wrong, and none of 97 with `recover`.
- **Cost:** Four bytes in `IngressHeader`. For a second after such a pause, a port that changed hands during it has status 3.

## Around a planned stop

**Open.** **Found by** an independent model-run test of that fix.

- **Symptom:** A gateway that resumes after `down` has no cluster to report to, and the look-up still proves "nobody".
- **Undone:** 5169e9e5 refused all outcomes for 50 ms after such a pause. A further independent model-run test showed that a planned stop then lost
  40 of 40 committed packets, and that a gateway which ran for 30 ms between pauses forwarded nothing.
- **Test:** `PortLookupKnownIssueTest.PacketOfAGatewayThatWasPausedAcrossARestoreIsUnknown`.
