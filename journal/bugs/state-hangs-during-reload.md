# `state` hung, and `config` failed, during a reload

- **Found by:** an independent model-run test of the control plane.
- **Symptom:** `state` waited for its whole timeout for the shard of a removed function. Both commands failed if the
  reload deleted the bundle that they were reading.
- **Cause:** Both read the description once.
- **Fix:** They start again from a newer description if the bundle is gone. `state` reads only the shards of the running
  chain, and looks each second whether one that does not answer still exists.
- **Test:** `tests/scenarios/read_during_reload_test.py`.
- **Rerun:** Both scripts pass.
- **Cost:** None known.
