# A signature across two ranges of a file is missed (open)

- **Found:** The case `subslice--subslice-01` of Suricata's test suite, which fetches one file in five ranges.
- **Cause:** Each `206` response is a body of its own. `Content-Range` is not read, so nothing matches across two.
- **Why it is open:** No fix has been written. Clients fetch ranges in any order, over several connections and both HTTP
  versions, so a fix needs a store of partial files by subscriber and URL, with its own quota and timeout. The rule
  cannot be reported as skipped, because it works for every other response.
- **Test:** `IdsFileRangeKnownIssueTest`, and the case's exact counts in `suite_exceptions.txt`.
