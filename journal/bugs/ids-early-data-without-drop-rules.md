# Data before the SYN-ACK raised no alert without `drop` rules

- **Found:** An independent model-run test of the detector: a Fast Open response missed its `file.data` alert.
- **Cause:** The SYN-ACK erased the held bytes, and only `drop` rules kept copies.
- **Fix:** The held bytes become unconfirmed bytes, so they join at their acknowledgement and hide no later segment.
- **See also:** [Bytes whose FIN or RST also overtakes the SYN-ACK](ids-early-response-lost.md).
- **Test:** `IdsEarlyDataTest.DataThatOvertakesTheSynAckAlertsOnceWithoutDropRules`.
