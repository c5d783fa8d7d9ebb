# A backslash after a trailing comment hid the next rule

- **Found:** An independent model-run test of the operator's tools. `check` reported no skipped rule.
- **Cause:** Only whole-line comments were exempt from line continuation.
- **Fix:** A line whose rule has ended does not continue.
- **Test:** `IdsRuleCommentTest.ABackslashAfterATrailingCommentHidesNoRule`.
- **Cost:** None.
