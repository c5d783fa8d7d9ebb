# The look-up names the previous holder although a later request shows the delay

**Found by** an independent model-run test of c58279e.

**Symptom.** Alice's Stop and Bob's Start had no Event-Timestamp, and were repeated unchanged, 6 and 4 s late. Or Bob's
Interim-Update without Acct-Session-Time preceded his late Start. The look-up named Alice for Bob's packet, with status 0.

**Cause.** A Stop was dated only by its own attributes, and only a session's first report could log `late_start`.

**Fix.** A Stop without a timestamp is also dated by its session's start plus its Acct-Session-Time. Any report that
dates a known session's start over 500 ms earlier logs `late_start`, if another session may have had the identity then.

**Test.** `LateReportTest.UnchangedStopWithoutATimestampHasItsSessionTime`, `InterimUpdateShowsOnceThatItsStartWasLate` and
`StartAfterAnInterimUpdateWithoutASessionTimeIsReported`. The script that showed it passes on real processes.

**What failed.** eb2aa7d assumed that all requests of a client have the same uncertainty. If only some had Acct-Delay-Time,
72 of 96 look-ups of punctual sessions exited with 3, as an independent model-run test found. The history now keeps the latest possible
start too, in 8 more bytes per session (`PunctualStopIsNotLateIfEarlierRequestsHadNoDelay`,
`PunctualInterimUpdateWithoutADelayShowsNoLateStart`).

**Cost.** Acct-Session-Time has whole seconds, so such a Stop counts as late only after about 1.5 s. Without
Acct-Delay-Time, the status is then 3 for 30 s more. A client whose Acct-Session-Time runs slow causes that too.
