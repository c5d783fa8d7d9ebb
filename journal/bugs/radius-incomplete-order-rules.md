# Six sequences of requests left a wrong plan or no identity

- **Found by:** an independent model-run test of the RADIUS fixes at 946bd75.
- **Symptom:** (1) A Start with the same ID after `subscriber release` was ignored. (2) A displaced session regained its
  identity without its plan. (3) After an Accounting-On that decided a tie, the holder had the other's plan. (4) A Stop
  without an address after Accounting-Off left the plan. (5) An Interim-Update, repeated with a new Identifier and a
  delay of 0, set an older plan. (6) A Start with the same ID and only Acct-Delay-Time is ended by the Stop that it
  overtook.
- **Cause:** The rules of ee018c9 and 946bd75 covered only some states of a session, and took a delay of 0 for proof of
  an original.
- **Fix:** 1, 2 and 4: the rules also cover released, displaced and reset sessions. 3: the Accounting-On has a
  follow-up. 5: an original must arrive within a second of the previous request. 6 is open, and no rule can name the user.
  A Start at 0 s, one with a new Identifier and delay 0 at 6 s, and a Stop with delay 4 at 7 s also come from a single session, if a proxy
  repeats the Start to another listener and the client updates the Stop's delay. The identity is unknown in both histories.
- **Test:** One `RequestOrderTest` each for 1 to 5, and
  `RequestOrderKnownIssueTest.StartWithTheSameIdAndOnlyADelaySurvivesTheStopThatItOvertook`.
- **Rerun:** The finder's script passes on real processes, except for 6.
- **Cost:** A displaced session keeps its plan's name. If a listener crashes within 3, the plan returns with the
  holder's next request.
