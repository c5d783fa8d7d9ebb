# `file.magic` depended on the time zone

- **Found:** An independent model-run test of the network functions. A move between instances in different
  zones halted the partition.
- **Cause:** libmagic converts some dates through the local zone.
- **Fix:** A program with the detector sets `TZ=UTC0` before `main`.
- **Test:** `IdsDeterminismTest.FileMagicIgnoresTheHostsTimeZone`. Its script passes on real processes.
- **Cost:** None.
