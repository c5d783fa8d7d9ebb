# Errors of a planned stop hide their cause

**Found by** an independent model-run test of the operator's tools.

| Symptom | Cause | Fix | Test in `planned_stop_test` |
| --- | --- | --- | --- |
| With another key than `up`, `down` blamed the supervisor and advised `--discard-state` | It called the supervisor before it compared the keys | It compares first, and exits with 2 as `status` does. While etcd is dead it cannot, and names the key as a possible cause | `test_down_names_another_key` |
| While a SIGTERM was saving, `down` advised `--discard-state` | It found the state locked | It waits for the lock, and for the supervisor's end; the first alone was not enough. One that loses a race for the lock exits with 1, and advises a repetition | `test_down_waits_for_another_save`, `test_down_waits_for_the_stop_that_a_signal_has_started` |
| With a damaged manifest, `down` advised only a stop without saving | The error named no step | It says to move the file away | `test_down_names_the_step_past_a_damaged_manifest` |
| `save` said that a set had not been restored, though its copy had | A copy escapes the mark | The message names the directory, and two steps | None: only the text changed |
| After the changelog's upgrade steps, `init` said only "not the elected one" | They omitted `etcdctl del` | They have it, and the reply points to the controller's log | None: only the text changed |

**Cost.** `down` makes one more request to etcd.
