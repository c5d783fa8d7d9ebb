# A late ACK made an open connection expire after 10 s

- **Found:** An independent model-run test of the detector: a `drop` rule then missed the rest of a signature.
- **Cause:** Since cd34e66 the ACK gave the row to the reset connection, whose expiry also erased the displaced one.
- **Fix:** The displaced connection takes over the row, unless the expiring one has superseded it.
- **Cost:** A displaced connection can count as a flow until its own timeout.
- **Test:** `IdsDisplacedConnectionTest.ALateAckOfAResetConnectionDoesNotExpireTheOpenOne`.
