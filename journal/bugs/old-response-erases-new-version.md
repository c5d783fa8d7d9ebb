# An old version of a file erased a newer one

- **Found:** An independent model-run test of 57023be. A blocked file arrived if a stalled old response continued after the first range, or if the
  newer version was reset on an older connection. Regressions of c514031.
- **Cause:** The latest bytes to join a file counted as its newest version. c514031 tried to make that true by joining all open responses
  first, by flow ID. But a joined response can continue, and a keep-alive connection's ID is older than its response.
- **Fix:** Each response stores when its head passed, and `FileSources` records which response delivered which offsets. No response
  replaces or discards the bytes of a later one, or discards those with its own ETag. The order of joining then does not matter, so the ordering by flow ID is gone.
- **The limit of 256 flows:** A `200` response marks its stored file, and the next range then searches up to 4,096 flows. The lower limit remains for
  a response that started before the file was stored. Without it, 160 files/s among 4,000 flows exhausted the step budget
  (`AscendingRangesAmongManyFlowsStayWithinTheStepBudget`, and the expected failure `AnOpenResponseBeforeTheStoredFileJoinsAmongManyFlows`).
- **Regressions,** found by an independent model-run test of the fix: an earlier response lost all its bytes up to a later one's, not only the overlap
  (`AStalledRangeFillsTheGapBeforeTheBytesOfALaterResponse`). And a newer range within a stalled one now hides the older version's signature.
  That one stays (`IdsFileRangeKnownIssueTest.ARangeOfANewerVersionHidesNoSignatureOfAStalledOne`): letting the older bytes win is the original bug.
- **On the way:** Joining the newer version's later bytes to an outdated response dropped harmless old versions that share the gap's bytes,
  in 14 of 2,932 random orders with ETags. Such a match is now only recorded.
- **Measured:** 12,000 random orders of two downloads on real processes, with the file replaced between their starts or unchanged:

  | Blocked version | ETags | Orders | Missed before | Missed now | False drops before | False drops now |
  | --- | --- | --- | --- | --- | --- | --- |
  | The newer | Yes | 2,932 | 359 | 0 | 0 | 0 |
  | The newer | No | 3,086 | 430 | 179 | 10 | 9 |
  | The older | Yes | 1,472 | 68 | 70 | 0 | 0 |
  | The older | No | 1,492 | 38 | 38 | 15 | 14 |
  | The only one | None or one | 2,074 | 0 | 0 | | |
  | The only one | Two at one address | 944 | 210 | 163 | | |

- **Open:** A file stores one byte per offset, so the ranges of a replaced version that are still in flight are not joined
  (`IdsFileRangeKnownIssueTest.AStalledRangeIsJoinedWithItsOwnReplacedVersion`). Storing both versions was not tried.
  [Without ETags](ids-file-versions-joined.md), bytes that overlap nothing have no known version.
- **Test:** `IdsFileRangeTest.AStalledResponseThatContinuesErasesNoNewerVersion`, `AStalledRangeThatFillsAGapErasesNoNewerVersion`,
  `ANewerVersionOnAnOlderConnectionReplacesAStalledResponse`, `AnOpenResponseReplacesAnOlderVersionAmongManyFlows` and
  `AStalledResponseWithAnOlderEtagIsNotDroppedForANewerVersion`.
- **Cost:** An incomplete response takes 28 more bytes and one lookup, and a partial file 40 bytes for each of up to 256 ranges.
