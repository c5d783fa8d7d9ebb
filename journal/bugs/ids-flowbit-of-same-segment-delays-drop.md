# A `drop` by file name acted late if the same segment set its flowbit

- **Found:** An independent model-run test of f62ed9d. A body of one segment that ended with the close was delivered.
- **Cause:** The rule waited for its flowbit, which it read as it was before the packet.
- **Fix:** The test includes the changes of the packet's earlier matches, and is repeated after a match in the same part.
- **Test:** `IdsFileKeywordDropTest.TheSegmentThatDecidesARuleIsDropped`, whose last case now expects the drop one segment earlier.
