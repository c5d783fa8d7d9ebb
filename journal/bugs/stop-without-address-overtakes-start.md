# A Stop without an address that overtakes its Start is forgotten

**Found by** an independent model-run test of the RADIUS listener.

**Symptom.** A Start was lost, the session ended, and the Start's repetition followed the Stop. The identity and the plan
stayed until the address's next holder.

**Cause.** A partition recorded nothing of such a Stop unless one of its sessions had the ID.

**Fix.** It keeps the Stop for 10 minutes, like one with an address. A provably earlier report with that ID, client and
identity then adds an ended session. The first fix kept it for 60 s, and a full table refused the newest Stops, which are the
likeliest to be needed. A full table now evicts its oldest 256 rows.

The Stop is evicted after 3,840 to 4,096 later ones. It does not name its partition, so each one must store it:
10 minutes of 1,000 Stops per second would take 490 million rows in 816 partitions. A partition therefore keeps the time of each
client's latest evicted or expired Stop. A request from before that time gives no identity.

An undated Start has no such time. So an evicted Stop that matched no session leaves its time under 20 bits of its ID for a minute,
and an undated request with those bits gives no identity within 30 s of it.

**Open.** Such a session keeps its plan until the next holder, which `StopWithoutAddressKnownIssueTest` shows. Without the Stop's row it
equals a live session of the same client, or with the same 20 bits. An undated Start that is over 30 s late equals a reconnect, and gets the
identity. So does a request without an Acct-Delay-Time whose timestamp is over 300 s old, which equals one from a clock that was set back.

**Test.** `EarlyStopTest` and `EvictedStopTest`.

**Cost.** Up to 4,096 rows in each partition, for 10 minutes, and one scan of them for every 256 Stops without an address. One row
per client in `session_evicted_stops`. A Start that is later than that retention waits for an Interim-Update for its identity.
