# A key file that was overwritten in place kept nodes from restarting

- **Found by:** an independent model-run review of 5d99077.
- **Symptom:** After a new key was copied over the file, the child processes of `host` and `up` started with the new key, and the cluster refused them.
- **Cause:** They inherited a descriptor of the file itself, which protects only against a rename or a removal.
- **Fix:** They inherit a copy in memory. A key from a pipe now reaches them too.
- **Test:** `planned_stop_test.test_signal_saves_after_the_key_was_overwritten_and_removed`.
- **Cost:** None.
