# A scan of silent targets waits for its partition's next packet

- **Found by:** six traffic models, after the fix of [scan-store-stall-blocks-subscriber.md](scan-store-stall-blocks-subscriber.md).
- **Symptom:** A burst into an otherwise idle partition is neither reported nor blocked until the next packet.
- **Cause:** An idle partition and a stalled one have the same records.
- **Failed fix:** In 2a8a925 the leader stamped ticks with a watermark, which advanced while every gateway answered probes and had no
  packet in flight. An independent model-run test of that commit found two worse bugs, so it was reverted:
  - A subscriber was blocked while its answers went to a restarting gateway. A packet through another gateway had resumed the
    watermarks, and one confirmed the block before the restart reported the loss.
  - `verify` failed a correct run if an idle gateway had forwarded a packet earlier. Watermarks changed the table `last_packet`,
    and a record directory has no ticks.
- **Open:** Another attempt must withhold watermarks while any gateway is stopped, and write each one to the event log for the verifier.
  That changes the protocol and the record format.
- **Models:** The detector alone cannot pass them with a live clock. `LongStoreStall` and `LoneBurst` both give it one burst of SYNs and then
  only ticks for over 70 s, and only the latter is a scan. Four of the six passed without a further packet at 2b51db1, which blocked in a stall.
  The five without a stall must still do so in capture time. All other models must have their block and their event before the further packet.
  `BurstBeforeAStoreStall` detects its scanner with only 2 of the first 8 seeds, among them CI's. A delay of 4 s counts as a loss in each
  partition that reports it, and excuses the burst; `ScanStallKnownIssueTest` shows that.
- **Test:** `IdleScanKnownIssueTest` shows this bug. `IdleScanTest.RestartingGatewayMayLoseTheAnswersOfLaterAttempts` covers the
  first regression. The simulator's oracle, like `verify`, gets no ticks, which covers the second.
- **Closed** by [progress records](../scan-progress.md), which replace the mechanisms and tests above.
