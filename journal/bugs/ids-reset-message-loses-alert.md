# A message that a RST cut short lost its alert on a reused port

- **Found:** An independent model-run test of the detector: it needed a `drop` rule on payload and two later connections.
- **Cause:** Since e0428f0 the message ended only at expiry, but a displaced connection was erased without that step.
- **Fix:** Each erasure ends the message. Its verdict never applies to the current packet, which is of another connection.
- **Test:** `IdsDisplacedConnectionTest.AResetMessageAlertsOnceAndDropsNoLaterConnection`.
