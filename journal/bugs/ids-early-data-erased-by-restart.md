# Data before a SYN-ACK was erased with the state of its connection

- **Found:** Random searches of two independent model-run tests of the detector, over reused ports, reordering and late segments.
- **Cause:** The SYN-ACK restored only what the opening connection still held. A late SYN erased that, and without a `drop` rule bytes that
  had been delivered were not held. Also, a reordered response was not parsed before its SYN-ACK or the client's ACK, too late for a drop.
- **Fix:** `EarlySegments` keeps such data by ports and sequence numbers, and replaces both earlier sources. With a `drop` rule, held
  bytes are parsed as soon as the first of them start a message.
- **Test:** `IdsEarlyResponseTest.ALaterSegmentThatStartsAMessageHidesNothing` and `ALateHandshakeBetweenTheDataAndTheSynAckHidesNothing`,
  `IdsPortReuseTest.AReorderedResponseWithoutASynAckIsDropped` and `ALateSynHidesNoResponseThatOvertakesTheSynAck`.
- **Cost:** One lookup per SYN-ACK. Early data is replicated once more, in a further quota of `max_buffer_bytes`.
