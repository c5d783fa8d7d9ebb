# A gateway that restarts under another name stays silent

**Found by** an independent model-run test of clients' histories under faults.

**Symptom.** The old name stayed registered, so scans gave only alerts until `gateway forget`.

**Cause.** A successor needed the same name, even with the same host and interfaces.

**Fix.** Either suffices, if the successor started after the last status (`gateway-identity.md`).

**Test.** `ScanFaultTest.GatewayOnTheSameInterfacesReplacesOneWithAnotherName`.

**Cost.** None.
