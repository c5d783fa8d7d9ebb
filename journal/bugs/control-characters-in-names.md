# Control characters of a node's name reach the terminal

**Found by** an independent model-run review.

**Symptom.** `status` printed an escape sequence in a name or a failure domain as it was.

**Cause.** The options took any text.

**Fix.** `--name` and `--failure-domain` refuse ASCII control characters.

**Test.** `BadInputTest.RejectsAControlCharacterInAName`.

**Cost.** None.
