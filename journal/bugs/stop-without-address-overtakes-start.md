# A Stop without an address that overtakes its Start is forgotten

**Found by** an independent model-run test of the RADIUS listener.

**Symptom.** A Start was lost, the session ended, and the Start's repetition followed the Stop. The identity and the plan
stayed until the address's next holder.

**Cause.** A partition recorded nothing of such a Stop unless one of its sessions had the ID.

**Fix.** It keeps the Stop for 60 s. A provably earlier report with that ID, client and identity then adds an ended session.

**Open.** The Stop is still forgotten after 60 s, or beyond 4,096 per partition. It is ignored if its Acct-Session-Time
dates the session before a Start that was repeated unchanged. `StopWithoutAddressKnownIssueTest` shows the first and the last.

**Test.** `EarlyStopTest`.

**Cost.** One row for 60 s in each other partition, for each Stop without an address.
