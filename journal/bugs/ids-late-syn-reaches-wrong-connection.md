# Late SYNs and SYN-ACKs on a reused port repeated an alert, or hid a connection

- **Found:** A random search over three or four late segments and copies, with 480,000 cases per action. With `alert` rules 18
  cases had a wrong count. With either action, 2 missed the signature.
- **Cause:** Any SYN went to a displaced connection that awaited its SYN-ACK, so a copy of the open connection's SYN was inspected
  as new. Also, a copy of the displaced connection's SYN-ACK could accept a late SYN, which evicted the newer connection.
- **Fix:** A copy of an open connection's SYN stays with it. A copy of a SYN-ACK evicts no newer, open connection. No case of the
  search fails now.
- **Test:** `IdsPortReuseTest.ACopyOfTheSynAfterALateAckAndALateSynRaisesNoSecondAlert` and
  `ALateSynAckOfTheDisplacedConnectionEvictsNoNewerOne`.
