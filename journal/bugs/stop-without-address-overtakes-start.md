# A Stop without an address that overtakes its Start is forgotten

**Found by** an independent model-run test of the RADIUS listener.

**Symptom.** A Start was lost, the session ended, and the Start's repetition followed the Stop. The identity and the plan
stayed until the address's next holder.

**Cause.** A partition recorded nothing of such a Stop unless one of its sessions had the ID.

**Fix.** It keeps the Stop for 10 minutes, like one with an address. A provably earlier report with that ID, client and
identity then adds an ended session. The first fix kept it for 60 s, and a full table refused the newest Stops, which are the
likeliest to be needed. A full table now evicts its oldest 256 rows.

**Open.** The Stop is forgotten after 3,840 to 4,096 later ones. It does not name its partition, so each one must store it:
10 minutes of 1,000 Stops per second would take 490 million rows in 816 partitions.

It is also ignored if its Acct-Session-Time dates the session before a Start that was repeated unchanged. No fix is possible.
With a constant Acct-Delay-Time of 0, a Start at 100 and a Stop at 102 with a session time of 6 fit two histories. In one, the
session lasts from 96 to 102, and its Start is late. In the other, a session on another address lasts from 94 to 100, its Stop is
late, and the user has reconnected at 100 with the same ID. `StopWithoutAddressKnownIssueTest` shows both limits.

**Test.** `EarlyStopTest`.

**Cost.** Up to 4,096 rows in each partition, for 10 minutes, and one scan of them for every 256 Stops without an address.
