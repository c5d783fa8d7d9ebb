# A gateway's planned stop lost the fragments that it held

- **Found:** An independent model-run test of 1c1e9b9. SIGTERM lost 50 of 50 later fragments whose first ones had passed another gateway, without a count.
- **Cause:** The drain neither released nor counted the fragments of the `FragmentOrderer`.
- **Fix:** A thread that no longer receives submits them at once, and the drain waits for them.
- **Test:** `GatewayPauseTest.StopSubmitsTheHeldFragments`.
- **Cost:** None.
