# A signature across two ranges of a file was missed

- **Found:** The case `subslice--subslice-01` of Suricata's test suite, which fetches one file in five ranges.
- **Cause:** Each `206` response was a body of its own. `Content-Range` was not read, so nothing matched across two.
- **Fix:** `PartialFiles` keeps ranges by subscriber and URL, and `RangeInspector` matches the bytes from offset 0 as one more body.
  A `200` response joins them when a FIN, a RST or a drop interrupts it, since a client that resumed a blocked download got all of it.
- **Open responses:** Keeping every `200` response as a file dropped a harmless page that starts like its blocked version
  (`AWholeResponseIsNotJoinedWithABlockedVersion`). Instead, a range that needs earlier bytes searches the subscriber's connections for one
  (`OpenResponses`). That takes 4 steps per flow, and is skipped above 4,096 flows.
- **Remaining:** A file above its quota is not joined, nor is an open `200` response that starts after the range (`IdsFileRangeKnownIssueTest`).
- **Tried:** Joining a `200` response from its start if its file has bytes after a gap. That drops it at the gap, but an ordinary download after
  a range of its tail then alerted twice, and a harmless version with the same start was dropped.
- **The quota:** Rules can match at any distance from offset 0, so joining needs the file's first `body_depth` bytes, which a smaller quota forbids.
  The default quota holds 40 times that depth, and `buffer_limit_hits` counts the case. Matching only a window of the file was not tried.
- **Test:** `IdsFileRangeTest`, and the public case, which is no exception any more.
- **Cost:** A partial file's first `body_depth` bytes are replicated up to twice more and matched once more, and take a further quota of
  `max_buffer_bytes` for up to 20 minutes. `IdsDropTest.BlockedFlowsKeepNoBuffers` therefore counts rows after that timeout.
