# `filemagic` alerts twice for a resumed response of under 1 KiB (open)

- **Found:** A random search of an independent model-run test of f62ed9d: 174 of 4,500 downloads.
- **Cause:** The close decides the type of the response by itself. The joined file has its type only at 1 KiB, and no record of that match.
- **Left to try:** Recording the matches of the close in the file. No fix has been attempted.
- **Test:** `IdsFileRangeKnownIssueTest.AResumedShortResponseMatchesItsFileTypeOnce`.
