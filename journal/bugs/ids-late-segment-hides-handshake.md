# A late segment between a SYN and its SYN-ACK hid the connection

- **Found:** An independent model-run test of the detector: an `http.uri` signature passed a `drop` rule.
- **Cause:** The segment displaced the connection that had the proposed SYN, and the SYN-ACK went to the older one.
- **Fix:** A SYN-ACK goes to the newer, displaced connection if it answers the latest SYN proposed there.
- **Test:** `IdsDisplacedConnectionTest.ALateSegmentAfterAProposedSynHidesNoRequest`.
