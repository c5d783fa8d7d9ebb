# A reload of the block size raised or cleared the pool alarm falsely

- **Found:** An independent model-run test of the functions. Only a one-line description remained; the test
  reproduces it.
- **Cause:** Used blocks were counted at their old size, and the total at the new one.
- **Fix:** Each address counts at its own size, and partitions report their totals to the shard.
- **Test:** `NatTest.AlarmsCountTheBlocksOfAnAddressAtItsOwnSize`.
- **Cost:** The shared operation has 24 more bytes.
