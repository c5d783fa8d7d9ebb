# A leader change loses the crash count

**Open.** **Found by** an independent model-run test that paused random processes of the test suite.

- **Symptom:** No alarm or capture follows two hangs. `defective_function_test` then times out: in 1 of 13 runs with random pauses.
- **Cause:** Only the leader holds the count, and a new one ignores the notices of earlier hangs. No fix was tried.
- **Test:** `CrashCountKnownIssueTest`.
