# Interrupted downloads evict files of ranges

**Found by** an independent model-run test of recent fixes to verdicts.

**Symptom.** Fifty cancelled downloads between two ranges of a file let a signature across the ranges pass. On a server's shared quota, other subscribers' downloads did the same, which also lost alerts on gzip files.

**Cause.** Each [interrupted `200`](ids-resumed-whole-response.md) creates a file, and the longest idle file was evicted.

**Fix.** A file with only a `200`'s bytes is evicted first, and evicts no other kind. Such files are also evicted once the partition's pool is half full, because a subscriber's quota is a share of the free part.

**Test.** `IdsFileRangeTest.InterruptedResponsesEvictNoFileOfRanges` and `InterruptedResponsesOfOtherSubscribersLeaveAShareForRanges`.

**Cost.** Interrupted downloads are forgotten sooner. The flag uses a reserved word of the row.
