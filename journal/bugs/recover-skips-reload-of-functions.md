# `recover` changed the configuration without `process_reload`

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** After a survivor had missed a reload of the chain and the pool, the NAT refused every new subscriber
  beside an empty address.
- **Cause:** The recovery set the version directly, and no reload record followed.
- **Fix:** The leader stamps one before any other record of the new generation.
- **Test:** `ReloadTest.RecoveryToAnotherChainRunsTheReloadCallbacksFirst`.
- **Rerun:** The script passes.
- **Cost:** None known.
