# Attempts that wait during a handover block the next holder

**Found by** an independent model-run test of clients' histories under faults.

**Symptom.** A scan waited 4 s in a gateway, and was stamped after the next holder's Start. That holder was blocked.

**Cause.** A release kept no time.

**Fix.** The detector keeps the time of a release until `complete_until` has passed it. A flow that arrived earlier gets a row that only recognizes its replies.

**Test.** `ScanHandoverTest`.

**Cost.** A row per release, for under a second without faults.
