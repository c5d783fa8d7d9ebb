# A renamed NAT never ended its leases

- **Found by:** an independent model-run test of the event archive.
- **Symptom:** After a reload that renamed the NAT, the look-up named the old holder for ever.
- **Cause:** The partition drops a removed function's tables without events, and the look-up ignored
  `chain_changed`.
- **Fix:** `chain_changed` has `removed_types`, and a removed NAT ends every lease. A `recover` that changes the
  chain writes that event too. In older files, a lease is unknown after a change unless its release follows.
- **Test:** `PortLookupTest.RemovalOfTheNatEndsItsLeases`,
  `ChainChangeWithoutRemovedTypesKeepsOnlyALeaseThatIsReleased`,
  `PartitionEventsTest.RecoveryOntoAnotherChainNamesTheRemovedFunctions`.
- **Rerun:** The script that showed it passes on real processes.
- **Cost:** One field. `reload` now [refuses the rename](renamed-nat-skips-rest.md), so this serves the archives of 0.2.0.
