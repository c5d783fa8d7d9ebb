# Data before the SYN-ACK was lost if the previous connection never closed

- **Found:** An independent model-run test of the detector: a `file.data` signature passed a `drop` rule.
- **Cause:** The SYN was only a proposal, so the data went to the previous connection.
- **Fix:** Data that acknowledges the latest proposed SYN, and does not fit the previous connection, accepts that SYN.
- **On the way:** Accepting any recorded SYN let a late segment erase the open connection, whose data was then dropped.
- **Test:** `IdsDisplacedConnectionTest.DataThatOvertakesTheSynAckAcceptsAProposedSyn`, `LateDataAcceptsNoSynOfAnEarlierConnection`.
