# The guard against losing rules compared functions by position

- **Found by:** an independent model-run check of recorded traffic.
- **Symptom:** A reload that added a function before the IDS lost 99 of 100 rules without `--force`, and a valid one was
  refused.
- **Cause:** The counts were compared by the key `function[N].rules`.
- **Fix:** Each function is compared with the running one of its name, or else with a removed one of its type, so a
  renamed function is guarded too.
- **Test:** `ChainConfigTest.ComparesTheItemsOfTheSameFunctionAtAnyPosition`.
- **Rerun:** The script passes.
- **Cost:** None.
