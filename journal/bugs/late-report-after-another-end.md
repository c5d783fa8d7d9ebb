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

**On the way.** A request with an Acct-Delay-Time was first dated at most 5 minutes back, to limit the effect of a slow
clock. But one that is repeated unchanged for longer equals one from a slow clock, and the look-up named the previous
holder for the rest of that time. The limit is gone. Measuring the clock by the session's Start was rejected, since
the Start may have been repeated unchanged too.

**Test.** `LateReportTest` and `LateSessionLookupTest`.

**Cost.** A client's slow clock gives status 3 before each session's end for as long as its error.
