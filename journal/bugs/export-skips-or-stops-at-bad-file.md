# The export skips a damaged file, and stops at an unreadable one

**Found by** an independent model-run test of the archive and its connectors.

**Symptom.** After one flipped bit, about 120 of 1,200 records arrived, and `status` was `healthy`. A dangling link to an exported file stopped all new records.

**Cause.** Damage ended a file with only a log line. An I/O error ended the listing of all files.

**Fix.** Each file has its own error, and delays no other. `ArchiveTail::find_holes` returns the needed ranges that no readable file has: those of damaged and removed files, and gaps within a generation.
`status` reports them, and the file exchange copies them from a peer, which also restores the second copy.
Resigning was the alternative. Two collectors with holes would then take turns every 30 s, and never confirm anything.

**Test.** `ArchiveTailTest.DamagedFileIsAHoleUntilThePeerHasSentItsCopy`, `RepairedFileIsReadAgain`, `UnreadableFileDelaysNoOtherAndIsRetried` and `RemovedFileIsAHole*`.

**Cost.** A file that is moved before its export can return as a copy. The frames after a damaged one are still read only from a copy.
