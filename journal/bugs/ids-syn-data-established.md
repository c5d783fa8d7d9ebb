# Data in a SYN escaped every `flow:established` rule

- **Found:** An independent model-run test of the network functions. A Fast Open request raised no alert.
- **Cause:** The bytes were consumed while the flow was not established, and later copies counted as
  retransmissions.
- **Fix:** TCP data counts as established whenever it is inspected. The data of a SYN that proposes a new
  connection on an open tuple is parsed by itself,
  and starts the new stream if the server accepts it.
- **Test:** `IdsConnectionStartTest.DataInASynCountsAsEstablished`. Its script passes on real processes.
- **Cost:** None.
