# An open response of another version defeated `drop`

- **Found:** An independent model-run test of f62ed9d. A stalled `200` response erased the ranges of a newer version, which came with ff3aa5e.
  And the prefix of an older version kept an open response from joining.
- **Cause:** An open response joined only when a range lacked earlier bytes, and then counted as the newest version.
- **Fix:** Before any response joins a file, the open ones do, by ascending flow ID.
- **Remaining:** Above 256 flows of a subscriber, only a range that lacks earlier bytes searches for them, which protects the step budget.
  Two open responses join in the order of their connections, not of their requests.
- **Test:** `IdsFileRangeTest.AStalledResponseDoesNotReplaceANewerVersion`, `AnOpenResponseReplacesTheLongerPrefixOfAnOlderVersion`.
- **Cost:** Each range and each interrupted response visits up to 256 flows.
