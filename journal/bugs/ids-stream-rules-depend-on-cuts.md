# Three kinds of stream rule depended on cuts

- **Found:** An independent model-run test of the network functions.
- **Cause:** After a `pcre` match, the next search began at the segment's end, and so inside the same occurrence. A rule
  with `from_beginning` and an unbounded search was given up after a stream's first 64 bytes. Data of the peer ends a message.
- **Fix:** A match that later bytes may lengthen keeps its bytes, and is searched again without an alert until its end is known.
  The other rules get 8 KiB, or the size that a one-byte length field allows, as in the two public rules for all ports.
- **Remaining:** Data of the peer that acknowledges all bytes still ends a message, for `endswith` and for a growing match. The
  script's segments `get a.exe` and `.txt`, with a reply between them, are the same packets as two requests, of which the first must
  alert. Ending messages only at a FIN would miss that attack, and would let `/login.*/s` count all attempts of a connection as one.
  A growing match also alerts again in bytes that arrive after a gap. `IdsCutKnownIssueTest` shows both.
- **Test:** `IdsSegmentCutTest.ARegexMatchThatLaterBytesLengthenAlertsOnce` and `AJumpFromTheBeginningFollowsAnUnboundedSearch`.
  On real processes the script passes with acknowledgements instead of data at its cuts, and still fails with data.
- **Cost:** Those rules retain more bytes.
