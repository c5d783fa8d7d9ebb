# A RST or FIN that was lost behind the detector hid the rest of a message

- **Found:** By a test of [forged handshakes](ids-late-handshake-replaces-connection.md), which failed without its SYN too.
- **Cause:** A close ends an incomplete message and stops its parser. The receiver of a request such as `GET /ev`, RST,
  `il` read one URI, and buffer rules saw only its first part.
- **Fix:** With a drop rule on TCP payload, new data after such a close is dropped as `stream_overlap`. An acknowledged
  FIN ends that, because a keepalive may follow it.
- **Remaining:** Without such a rule nothing is dropped, and the lost close hides the message from buffer rules, as any
  [lost decoy](ids-lost-decoy-hides-alert.md) can.
- **Test:** `IdsDropTest.NoDataFollowsACloseThatEndedAMessage`, and `AKeepaliveFollowsAnAcknowledgedFinThatEndedAMessage`.
- **Cost:** A connection that survives a RST in the middle of a message stalls.
