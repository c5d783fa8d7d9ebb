# `nfs` rules missed NFS over UDP

- **Found:** The case `nfs3-read-attr-follows-1-control` of Suricata's test suite.
- **Cause:** An `nfs` rule loaded without a warning, but applied only to TCP.
- **Fix:** An RPC call of the NFS program marks its UDP flow, whose datagrams then go to the same reader.
- **Test:** `IdsFileProtocolTest.MatchesTheDataOfNfsReadsAndWritesOverUdp`. The suite's case passes.
- **Cost:** `nfs` rules are also in the rule groups of UDP.
