# The export omits records after a reload lowers `since` or adds a type

**Found by** an independent model-run test of the archive and its connectors, and one of plain use.

**Symptom.** The receiver got 20 of 30 records, with a hole of up to one file.

**Cause.** The cursor confirmed the lines that the selection had left out, and its key was the destination alone.

**Fix.** `ExportProgress` stores ranges with their selection, and collectors exchange both. Ranges count for each selection that theirs includes. Otherwise the export reads the files again, and `ExportFilter` leaves out what another selection has delivered.
Starting again from nothing was simpler, but one added type would have repeated months of leases.

**Test.** `ArchiveTailTest.WiderSelectionSendsOnlyTheLinesThatItAdds`, `CursorWithoutSelectionCountsForTheCurrentOne`, and the property test `DestinationGetsExactlyTheSelectedLinesThroughReloads`.

**Cost.** The cursor's file gets a suffix, which 0.2.0 ignores. A cursor of 0.2.0, and a peer's report before protocol 8, count for the current selection.
