# Idle flows on reused ports were never evicted

- **Found:** An independent model-run test of 57023be. 2,000 flows on the ports of reset connections filled a server's 64 MiB, and
  10 of 10 split signatures then passed. A regression of fa50497.
- **Cause:** The expiry of a displaced flow called `FlowTable::release_flow`, which erases the idle-index entry of the flow's key.
  That entry belongs to the live flow.
- **Same mistake:** A `drop` rule that matched at the end of a displaced flow erased the live flow's row in `BlockTable`. A block by an
  address rule then outlasted the removal of that rule. The timestamp row already stays with the live flow, and all buffers are stored by flow ID.
- **Fix:** The expiry uses `erase_displaced_row`, like every other end of a displaced flow. A match at a flow's end changes no block row.
- **Test:** `IdsBufferQuotaTest.ASharedAccountEvictsIdleFlowsOnReusedPorts` and
  `IdsPortReuseTest.ADropMatchOfTheDisplacedConnectionKeepsNoBlockAfterItsRuleIsRemoved`. On real processes, 10 of 10 signatures are dropped.
- **Cost:** None.
