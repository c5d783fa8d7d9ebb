# A long path hid `fileext` after an h2c upgrade, and in a joined file

- **Found:** An independent model-run test of f62ed9d, with curl and a path of over 230 bytes.
- **Cause:** Both copy a request to another list. Its details were already cut, so the list took their URL for whole and discarded the path.
- **Fix:** The path is kept whenever the details may have been cut.
- **Test:** `IdsFileKeywordDropTest.ALongPathHidesNoFileNameOfAJoinedFile`.
