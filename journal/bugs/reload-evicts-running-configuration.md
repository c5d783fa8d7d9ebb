# A reload evicted the running configuration

- **Found by:** an independent model-run test of the replication core. A model-run code review found it too.
- **Symptom:** After four trial reloads with rollbacks, every instance unloaded the configuration in use, and all
  traffic stopped until the controller had it loaded again.
- **Cause:** `SegmentLoader` evicted in load order, and a rollback to a loaded version loads nothing.
- **Fix:** It evicts only a version that no cache uses and that the controller does not list in
  `LoadSegment::needed_versions`. The list alone could be outdated, and the caches alone do not know a version that is
  about to be activated. Any exception of a load is now its error, and a failed thread start runs the load in the event
  loop; both ended the instance.
- **Test:** `ReloadTest.RollbacksNeverUnloadTheRunningVersion`, `SegmentVersionTest.*`.
- **Rerun:** The three scripts pass.
- **Cost:** An instance can hold more than four configurations while they are in use. `LoadSegment` changed.
