# A `pcre` with a heap limit depended on earlier searches

- **Found:** An independent model-run test of the network functions. A move halted the partition.
- **Cause:** PCRE2 tests the limit only when it enlarges its frame vector, which each thread kept.
- **Fix:** A pattern with its own limit gets a new vector. The built-in 8 MiB limit had the same dependence
  within one frame, and is now a depth limit.
- **Test:** `IdsDeterminismTest.APatternsHeapLimitIgnoresEarlierSearches`. Its script passes on real
  processes.
- **Cost:** Such a pattern allocates for each search.
