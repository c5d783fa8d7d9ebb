# `generate --write-config` overwrites the user's rules

**Found by** an independent model-run test of backup, restore and upgrade.

**Symptom.** `--write-config chain.toml` replaced `chain.rules`, even as the file of `--rules`.

**Cause.** The generated rules took a name that the user had not given.

**Fix.** They take the first numbered name that is free or has the same content. An output that is also an input is
refused.

**Test.** `BenchTest.GenerateReplacesNoFileOfTheUser`.

**Cost.** None.
