# A RST or FIN that was lost behind the detector hid the rest of a message

- **Found:** By a test of [forged handshakes](ids-late-handshake-replaces-connection.md), whose RST stopped the parser.
- **Cause:** A close ends an incomplete message and stops its parser. The receiver of a request such as `GET /ev`, RST,
  `il` read one URI, and buffer rules saw only its first part.
- **Fix:** With a drop rule on TCP payload, the parser outlives a RST, and new data after a FIN that has ended a message
  is dropped as `stream_overlap`. The FIN's acknowledgement ends that, because a keepalive may follow it.
- **On the way:** Dropping data after a RST too dropped segments of real Linux TCP that a RST had overtaken.
- **Remaining:** Without such a rule the lost close hides the message from buffer rules, as any
  [lost decoy](ids-lost-decoy-hides-alert.md) can.
- **Test:** `IdsDropTest.ACloseWithinAMessageHidesNoSignature`, and the two tests after it for false drops.
- **Cost:** With such a rule, a message that a RST cuts short has its alerts when the flow expires, and has none if two
  further connections take its ports before.
