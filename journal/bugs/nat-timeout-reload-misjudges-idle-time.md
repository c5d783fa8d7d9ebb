# A reloaded timeout falsified idle times

- **Found:** An independent model-run test of the functions. Attempts were evicted after 8 s, or closed flows did
  not give way.
- **Cause:** The last activity was the old deadline minus the new timeout.
- **Fix:** Seven spare bits of a flow name the timeouts of its deadline. They wrap after 128 changes of the timeouts
  during one idle period.
- **Test:** `NatReclaimTest.MeasuresIdleTimeAcrossReloadsOfTheTimeout`.
- **Cost:** The NAT's `state_version` is 1. State of version 0 restores unchanged.
