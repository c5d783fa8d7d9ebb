# After late requests in another order, the look-up still names the previous holder

**Found by** an independent model-run test of e82ae30.

**Symptom.** Alice stopped, Bob started and sent a packet, and the requests arrived seconds later. The look-up named
Alice, with status 0, in nine cases: after a third holder's Start, a client's reset or a release command, with other
attributes in the Stop, and with an Acct-Delay-Time that the client did not increase.

**Cause.** Only a late end of the current or a displaced session was logged. It concerned only leases with exactly its
identity, and Acct-Delay-Time overruled Event-Timestamp.

**Fix.** The first report of a session logs `late_start` if an ended session may have had the identity since its start.
That leaves every identity of the address unknown until the successor's start. A late Stop counts however the identity
was removed, and concerns each lease whose attributes do not contradict it. The earlier of the two times counts.

**Open.** A request that is repeated unchanged for over 5 minutes is dated 5 minutes back, since it equals one from a
slow clock. `LateReportKnownIssueTest` shows it.

**Test.** `LateReportTest` and `LateSessionLookupTest`.

**Cost.** A client's slow clock gives status 3 before each session's end for its error, up to 5 minutes instead of 30 s.
