# After a restart on a live backup, one file never reaches a peer

**Found by** an independent model-run test of the archive and its connectors.

**Symptom.** A second collector had 0 of 100 records, and `status` was `healthy`.

**Cause.** The backup's open file was longer than its checkpoint, so it was never sealed, and peers get only sealed files.

**Fix.** Its covered lines are sealed into `copies/`. The plain file stays, because its later lines may be the only copy of their events.

**Test.** `FileExchangeTest.PeerGetsTheCoveredLinesOfAFileThatIsLongerThanItsCheckpoint`.

**Cost.** One compressed file more. The later lines belong to no range, so they are neither copied nor exported.
