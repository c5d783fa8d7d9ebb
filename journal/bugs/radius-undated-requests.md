# Unchanged repetitions without Event-Timestamp gave wrong names

**Found by** an independent model-run test with killed listeners, and by `LookupPropertyTest`, which models it.

**Symptom.** After every request had arrived, a stopped session had the identity, or the look-up named the previous holder. Of 4,000
seeded histories of such clients, 425 had a wrong final identity, and 435 a wrong look-up that the requests contradicted.

**Causes and fixes.** A request without a timestamp, and with no or a zero Acct-Delay-Time, only bounds its event from above.

| Cause | Fix |
| --- | --- |
| An Interim-Update after its Stop was dated by its arrival | The Stop dates the session's start, so Acct-Session-Time orders the two |
| A late Start counted as a reconnect after a Stop without an address | It is the stopped session's unless it has provably started later |
| A late Stop had no event if its session was disputed, or if it had no address and the session was displaced | Both log `late_stop`. That concerned requests with timestamps too |
| A late Stop was dated by a Start that may have been late too | The doubt covers the 30 s before its arrival |
| An earlier session's late Start looked like a successor's | A Stop that shows the overlap logs `late_start` |

**What failed.** The second fix at first ended a punctual reconnect with the same ID on another address. Only the listener learns
whether any partition has applied a Stop. If none has, it now sends the Stop again as `kUnmatchedSession`, and only that ends an
undated session.

**Open.** If a session's Start and Stop are equally late, within about 2.5 s, and its successor's requests are late too, they equal the
punctual requests of sessions that began that much later. The look-up then names it for the successor's first packets. Status 3 for
the last 30 s of every such session would hide the holders of punctual clients.
`LateReportKnownIssueTest.EquallyLateStartAndStopAreReported` shows it.

**Test.** `LookupPropertyTest` (no failure in 48,000 seeds), `OvertakingStopTest`, `LateReportTest` and `RequestOrderTest.Unchanged*`.

**Rerun.** The finder's campaign had 3, 0 and 2 wrong look-ups of about 450 for such clients in three runs, and 10 in one run before.
Those 5 are of the open kind.

**Cost.** In that campaign, whose sessions last 5 s, 54% to 75% of such a client's look-ups exited with 3, and 48% before.
A Stop without an
address that matches no session, and lacks a timestamp or a session time, takes a second commit in every partition. If it is a repetition,
it ends an undated reconnect with its ID on another address that began within 30 s of its own session's start.
