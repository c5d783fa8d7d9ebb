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
the files then equal those of a session that continues. `LateReportKnownIssueTest.PacketDuringAnAccountingOutage*` shows a case that
could be told apart, by its overdue Interim-Updates.

No complete fix exists. Take two runs with the same packets: in one Alice keeps the address, and in the other it goes to
Bob while the network drops the Stop and the Start. The cluster gets the same input in both until a repetition arrives,
and RADIUS bounds neither that time nor confirms that no request is outstanding. So an answer is either wrong in the
second run, or withheld in the first. These partial measures remain, and none was built:

| Measure | Why not |
| --- | --- |
| Status 3 until a later request confirms the session | Without Interim-Updates, which are optional, no active session could be looked up |
| Status 3 for the last 30 s | It ends the documented look-up of the present, and a longer outage still gives the wrong name |
| The store logs the time without any listener | It covers only crashes of all listeners, and not the time until the client's next repetition. It needs heartbeats from listeners, and replicated state that says whether one is expected |

**Test.** `LateReportTest` and `PortLookupTest.LateReportLeavesTheIdentityUnknownSinceItsEvent`.

**Cost.** Status 3 for the delay, and for up to 1.1 s before it. A client whose clock is slow causes that at each
session's end, for as long as its clock's error.
