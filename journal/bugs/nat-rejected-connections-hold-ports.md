# Rejected connections held all TCP ports of a subscriber

- **Found:** An independent model-run test of the functions. After 2,048 resets by a `reject` rule, every SYN was
  refused.
- **Cause:** The NAT sees neither the verdicts of later functions nor their RSTs, so the flows stayed established
  for 7,440 s.
- **Fix:** The NAT does see the dropped segment, and that nobody acknowledges it. A live sender would retransmit, so
  such a connection gives way after 30 s of silence, or 270 s after a retransmission. That covers `drop` rules and
  vanished hosts too. Returning generated RSTs through the edge was considered: their stamps in `run` would depend
  on timing. A connection that is rejected before it has unacknowledged data still looks live.
- **Test:** `NatReclaimTest.ReclaimsAConnectionWhoseRequestWasRejected` and the four tests after it.
- **Cost:** A second row of 48 bytes per TCP flow, a second look-up per segment, and a replicated word for each
  direction that carries data in a batch.
