# An upgrade leaves a dead metrics target

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `collector.json` of 2b51db1 stayed beside `collector:0.json`, which raises `ChainkeeperProcessDown`.

**Cause.** Collectors got names with an index, and the upgrade step omitted the old file.

**Fix.** The changelog's step deletes it.

**Test.** None: the program has not changed.

**Cost.** One manual step.
