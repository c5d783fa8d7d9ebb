# Control characters of a node's name reach the terminal

**Found by** an independent model-run review.

**Symptom.** `status` printed an escape sequence in a name or a failure domain as it was.

**Cause.** The options took any text.

**Fix.** `--name`, `--failure-domain` and an instance's `--function` refuse control characters. The first attempt missed
the last option, and the controls beyond ASCII.

**Test.** `BadInputTest.RejectsAControlCharacterInAName`.

**Cost.** None.
