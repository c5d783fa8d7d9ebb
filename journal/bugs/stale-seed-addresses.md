# Gateways kept dead store addresses

**Found by:** a model-run review.

**Symptom:** After many store node starts and a rolling restart, an idle gateway's packets waited for minutes.

**Cause:** Each update added seeds and removed none, and one seed is asked per query.

**Fix:** An update replaces the seeds. While etcd is unreachable, the voters of partition 0 are the seeds.

**Test:** `GroupLocatorBackoffTest.AsksNoStoreNodeThatALaterListOmits`.

**Rerun:** The reproducer passes.

**Cost:** None known; speed not measured.
