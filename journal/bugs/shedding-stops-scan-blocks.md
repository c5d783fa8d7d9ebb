# One shed packet turns scan blocking off

**Found by** an independent model-run review.

**Symptom.** Any shed packet withheld the blocks of its partition and of all remote sources for 60 s, and ended recent ones. A scanner could free itself with a flood.

**Cause.** A gateway reported only the time of its last loss.

**Fix.** See [Naming the shed packets](../scan-shed-packets.md).

**Test.** `ScanSheddingTest`, `LossLedgerTest`, the two properties of named shedding in `ScanFaultPropertyTest`, and
`gateway_loss_test.test_scanner_is_blocked_during_a_flood_and_stays_blocked_during_its_own`.

**Cost.** A record kind in protocol 8, a parse per shed packet, and a look-up per translated attempt.
