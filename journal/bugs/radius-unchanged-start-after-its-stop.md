# An unchanged Start that followed its own Stop revived the session

- **Found by:** an independent model-run test with killed listeners, as a lead.
- **Symptom:** A client repeated its requests with an Acct-Delay-Time of 0 and no Event-Timestamp. A Start arrived after its
  Stop, and the look-up named that user for the next holder's packets, or named nobody.
- **Cause:** A Start with an unknown Request Authenticator counted as a reconnect, also if the session's own Start had never
  arrived.
- **Fix:** If a stopped or displaced session lacks its Start and began under 30 s ago, the Start is its own, and is dated at that beginning.
- **Test:** `RequestOrderTest.UnchangedStartWithoutATimestampAfterItsStop*` and
  `RequestOrderTest.UnchangedStartOfADisplacedSessionDoesNotHideItsStop`.
- **Cost:** If such a session's Start is lost for good and the user reconnects with the same ID within those 30 s, the
  identity waits for the next Interim-Update, and the plan for one that names it.
- **Rerun:** The finder's campaign had 1 and 6 wrong final states of 40 such addresses in two runs before the fix, and none in
  one run after its first part, for stopped sessions. In that run 7 look-ups were still wrong, all for such clients.
- **Later:** [The remaining cases](radius-undated-requests.md) have their own file.
