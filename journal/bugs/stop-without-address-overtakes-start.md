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

**Open.** Such a session keeps its plan until the next holder. An undated Start still gets the identity: without its evicted Stop
it equals a punctual Start, and doubting those would leave every session of a busy client without an identity.
`StopWithoutAddressKnownIssueTest` shows it. The same holds for a request without an Acct-Delay-Time whose timestamp is over
300 s old, which equals one from a clock that was set back.

**Test.** `EarlyStopTest`.

**Cost.** Up to 4,096 rows in each partition, for 10 minutes, and one scan of them for every 256 Stops without an address. One row
per client in `session_evicted_stops`. A Start that is later than that retention waits for an Interim-Update for its identity.
