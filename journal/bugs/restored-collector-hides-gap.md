# A collector's directory that is restored from a backup hides a gap

**Found by** an independent model-run test of the operator's tools.

**Symptom.** With that directory and a newer copy of the lost files, the look-up named the wrong person, or proved
that there was none.

**Cause.** The collector reused file numbers, and a file was identified by its collector and number. A lost file's
successor and coverage were applied to the new one.

**Fix.** A coverage file has hashes of its event file's first line and last KiB, and a successor has the second. A
random ID per file was rejected: a backup of a growing file keeps it, and then grows differently.

**Test.** `PortLookupTest.FileOfARestoredDirectoryIsNotTakenForAnotherWithItsNumber`.

**Cost.** Two small reads per commit, and three optional fields. Coverage files of 2b51db1 have no hashes, and are
trusted as before.
