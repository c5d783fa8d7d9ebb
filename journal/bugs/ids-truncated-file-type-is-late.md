# The file type of a truncated response has no effect until the file has 1 KiB

**Open.** **Found by** an independent model-run test of a021cead. No fix was tried.

- **Symptom:** A server closes a PDF download after 700 bytes, and a `filemagic` rule sets a flowbit. A `drop` rule that tests it misses a signature
  in the resumed range, if that segment ends within the file's first KiB. Likewise, a `pass` rule on the type does not prevent a drop there.
- **Regression** of the [fix for `pass` matches of truncated responses](ids-short-response-repeats-file-type.md). That fix stays, since without it
  a match such as `filesize:<1000` passed every range of a larger file.
- **Cause:** By reading: the type's record is provisional until the joined file has its own type, at 1 KiB. The earlier match is not evaluated again.
- **Test:** `IdsFileRangeKnownIssueTest.TheFileTypeOfATruncatedResponseAppliesToAMatchInTheFirstKibibyte`.
