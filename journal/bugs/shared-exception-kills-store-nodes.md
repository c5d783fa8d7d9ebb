# An exception of a prefetcher, or of an unusual type, ended nodes

- **Found by:** an independent model-run test of the replication core.
- **Symptom:** One packet ended two store nodes, or both instances. `recover` then ended the last replica.
- **Cause:** The four kinds of prefetch callback ran unguarded, and the guard caught only `std::exception`.
- **Fix:** `call_guarded` catches everything but a real lack of memory, and prefetchers' exceptions are ignored.
  `set_deadline` on an erased row throws instead of aborting, and a message is cut at 4 KiB. The simulator's
  `ProcessCrash` now derives from `std::bad_alloc`, so that it still passes the guard.
- **Test:** `FunctionErrorTest.CostsAtMostItsPacketAndIsReported`.
- **Rerun:** Both scripts pass, with and without `--own-type`.
- **Cost:** Not measured.
