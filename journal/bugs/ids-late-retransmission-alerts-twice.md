# A late retransmission alerted again

- **Found:** An independent model-run test of the network functions.
- **Cause:** A closed flow was forgotten after 10 s, and a segment of the previous connection on reused ports
  was inspected alone.
- **Fix:** A flow in which a payload rule has matched stays for `unanswered_timeout`, and segments outside its
  successor's window get only verdicts.
- **Test:** `IdsConnectionStartTest.ARetransmissionOfAClosedConnectionRaisesNoSecondAlert`. Its script passes
  on real processes.
- **Cost:** Those rows stay 110 s longer.
