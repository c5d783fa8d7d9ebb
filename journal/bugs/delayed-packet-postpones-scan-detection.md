# One delayed packet postpones the timeout detections of its whole partition

- **Found by:** an independent model-run test of the scan detector's fixes.
- **Symptom:** A gateway held one packet during a cut of 23 s. A scan through another gateway began 8 s after the cut, and all its 3,000 probes
  passed in 30 s. Without that packet, the scan was blocked after 5 s.
- **Cause:** `QueueingDelay::record_delay` keeps one round trip per partition. It extends the timeouts of all attempts, also of later ones
  through other gateways. Packets that are [held for an address plan](held-packets-hide-wait.md) now report their wait, and so have that effect too.
- **Open:** No fix has been tried. A shorter extension must not block subscribers whose answers are still in a gateway's backlog.
- **Test:** `ScanBacklogKnownIssueTest.DelayedPacketDoesNotPostponeTheBlockOfAnotherSubscriber`, in which the block takes 62 s instead of 5 s.
- **Closed** by [progress records](../scan-progress.md), which replace the mechanisms and tests above.
