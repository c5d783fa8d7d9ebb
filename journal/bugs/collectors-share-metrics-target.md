# Two collectors shared one metrics target

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** With one `--metrics-dir`, a standby overwrote `collector.json`, so nothing scraped the active collector.
- **Cause:** Every collector had the same name.
- **Fix:** A collector reserves `collector:INDEX`, as a gateway does.
- **Test:** `event_command_test.test_each_collector_has_its_own_metrics_target`.
- **Rerun:** The script that showed it passes on real processes.
- **Cost:** The `instance` label and the target file have a new name.
