# Ties, a sixth session and Accounting-On gave a wrong identity

- **Found by:** an independent model-run test of the functions.
- **Symptom:** An address named a subscriber who had left.
- **Cause:** Ties went to the later arrival, a row knew five sessions, and Accounting-On did nothing.
- **Fix:** A tie has no identity until a request decides it. Evicted sessions become one candidate without a name.
  Accounting-On and Accounting-Off go to every partition, and end their client's identities.
- **Test:** `RequestOrderTest.StopDecidesATieWithinOneSecond`,
  `RequestOrderTest.RepeatedStartNeverWinsAfterAnyNumberOfSessionsInOneSecond`,
  `RequestOrderTest.AccountingOnEndsOnlyTheEarlierSessionsOfItsClient`.
- **Rerun:** The script cannot pass: its Accounting-On has the client and the timestamp of all three sessions, and it
  expects two to survive. It passes if its third case has a client of its own.
- **Cost:** Accounting-On reads every session while the partition's packets wait. `HandoverTest` expected an identity
  after two Starts in one second without a Stop; it now expects none until that Stop arrives. Its look-ups may exit with 3 only
  during a `packets_delayed`.
