# After a listener's crash, the look-up names the previous holder

**Found by** an independent model-run test of the event archive.

**Symptom.** A listener was down for 4 s, while the client repeated its requests and the next holders sent packets.
The look-up named the previous holder, with status 0, for 149 of 512 packets.

**Cause.** Only a wait in the listener's own socket was logged, and not the delay that a request states.

**Fix.** The `session` event that ends an identity has `late_since` if its report was over 500 ms late, by
Acct-Delay-Time, Event-Timestamp, its arrival, or the session time of a successor whose Start is missing. The look-up
exits with 3 for that identity from then on. `packets_delayed` was rejected for this: one late request would put every
handover of its partition in doubt.

**Open.** A look-up that runs before the late report has arrived still names the previous holder, since
the files then equal those of a session that continues. `LateReportKnownIssueTest` shows it.

**Test.** `LateReportTest` and `PortLookupTest.LateReportLeavesTheIdentityUnknownSinceItsEvent`.

**Cost.** Status 3 for the delay, and for up to 1.1 s before it. A client whose clock is slow causes that at each
session's end, for as long as its clock's error.
