# `host -- --json` does not start

**Found by** an independent model-run test of the operator's commands at 122c68b.

- **Symptom:** `host` exited 1 with "did not start", and killed its nodes.
- **Cause:** It could not parse the ID that a node prints with `--json`.
- **Fix:** It reads both forms. No cost.
- **Test:** `host_test.test_host_starts_nodes_that_print_json`, which failed on 122c68b.
