# A zeroed disk block makes the look-up name the wrong person

**Found by** an independent model-run test of the operator's tools.

**Symptom.** With 4 KiB of zeros in a file, 4 of 315 answers were wrong.

**Cause.** The zeros joined many lines into one whose start was intact and irrelevant. The coverage file had only a
size.

**Fix.** A NUL byte is an error in any file. [Line hashes](damaged-event-file-unnoticed.md) find other damage.

**Test.** `PortLookupTest.DamageThatKeepsTheSizeIsAnError`.

**Cost.** One more search of each line without a hash.
