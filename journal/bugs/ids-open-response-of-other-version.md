# An open response of another version defeated `drop`

- **Found:** An independent model-run test of f62ed9d. A stalled `200` response erased the ranges of a newer version, which came with ff3aa5e.
  And the prefix of an older version kept an open response from joining.
- **Cause:** An open response joined only when a range lacked earlier bytes, and then counted as the newest version.
- **Fix:** Before any response joins a file, the open ones do, by ascending flow ID.
- **Replaced:** That order [caused two regressions](old-response-erases-new-version.md), and applied only up to 256 flows of a subscriber.
- **Test:** `IdsFileRangeTest.AStalledResponseDoesNotReplaceANewerVersion`, `AnOpenResponseReplacesTheLongerPrefixOfAnOlderVersion`.
