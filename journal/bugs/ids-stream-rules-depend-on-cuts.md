# Three kinds of stream rule depended on cuts

- **Found:** An independent model-run test of the network functions.
- **Cause:** After a `pcre` match, the next search began at the segment's end, and so inside the same occurrence. A rule
  with `from_beginning` and an unbounded search was given up after a stream's first 64 bytes. Data of the peer ends a message.
- **Fix:** A match that later bytes may lengthen keeps its bytes, and is searched again without an alert until its end is known.
  The other rules get 8 KiB, or the size that a one-byte length field allows, as in the two public rules for all ports.
- **No bug:** Data of the peer that acknowledges all bytes ends a message, for `endswith` and for a growing match. The
  script's segments `get a.exe` and `.txt`, with a reply between them, are the same packets as two requests, of which the first must
  alert. Ending messages only at a FIN would miss that attack, and would let `/login.*/s` count all attempts of a connection as one.
  `IdsSegmentCutTest.AReplyAtACutEndsTheMessage` requires it.
- **The script:** Its case 2 is wrong. Its `tick` acknowledges all of `get a.exe`, which 2b51db1's `ids-rules.md` defines as the end
  of a message, and `EachMessageOfAConversationIsDecidedByItsReply` requires the alert on that packet, before `.txt` exists. Suricata
  inline [inspects new data at once](https://docs.suricata.io/en/suricata-8.0.3/ips/ips-concept.html), in a window that ends with the
  segment, so it would alert too. That page is of version 8, and Suricata was not run. Case 1 has the same replies, which make its
  three runs three messages. Case 3 is right.
  Two tests replace it, with the same rule options, bytes and cuts. `AReplyAtEachCutDecidesEachPartAndHidesNoMatchAcrossParts` has its
  replies, and the documented alerts. `CrossingDataOfThePeerAtACutChangesNoAlert` has its alerts, and each `tick` crosses the segment.
- **Reordering:** A growing match alerted again in bytes after a gap. Only the gap's bytes tell one occurrence from two, so alert and
  rate rules that end in a `pcre` of variable length now wait for them (`ARegexMatchThatIsLengthenedOutOfOrderAlertsOnce`).
  A rate rule then drops the gap's segment, so the receiver reads no match (`ARateRuleDropsTheSegmentThatFillsTheGapBeforeAGrowingMatch`).
  Patterns such as `a\?b` waited too, until the parsed pattern decided (`ARegexOfFixedLengthDoesNotWaitForAGap`).
- **Test:** `IdsSegmentCutTest.ARegexMatchThatLaterBytesLengthenAlertsOnce` and `AJumpFromTheBeginningFollowsAnUnboundedSearch`.
  On real processes the script passes with acknowledgements instead of data at its cuts, and still fails with data.
- **Cost:** Those rules retain more bytes. After a gap, such a `pcre` alerts only when the gap ends.
