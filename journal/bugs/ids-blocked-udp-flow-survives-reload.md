# A blocked UDP flow outlived its rule

- **Found:** An independent model-run test of the network functions. A client with a fixed port stayed blocked
  for as long as it retried.
- **Cause:** The block preceded all rules, and dropped packets renewed it.
- **Fix:** The table `blocking_rules` names the rule. A flow's first packet under other rules reviews the
  block, so a restore with changed rules does too. TCP flows that their addresses blocked had the same fault.
  Blocks that an earlier release saved have no such row, and last until they expire.
- **Test:** `IdsDropTest.ABlockEndsWithItsRule`. Its script passes on real processes.
- **Cost:** A row of 48 B for each blocked flow.
