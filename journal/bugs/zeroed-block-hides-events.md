# A zeroed disk block makes the look-up name the wrong person

**Found by** an independent model-run test of the operator's tools.

**Symptom.** With 4 KiB of zeros in a file, 4 of 315 answers were wrong.

**Cause.** The zeros joined many lines into one whose start was intact and irrelevant. The coverage file had only a
size.

**Fix.** A NUL byte is an error in any file. A coverage file also has the sum of its lines' hashes, which the
collector extends and the look-up's threads compute in parts. A CRC was rejected, since it is slower than the scan.

**Test.** `PortLookupTest.DamageThatKeepsTheSizeIsAnError`.

**Cost.** One hash per line in both. Other damage goes unnoticed in a file of 2b51db1, in one without its coverage
file, and in the first line or the last KiB, where it makes the coverage file look like another file's.
