# A reload or a planned stop ends the rollback

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Before `upgrade --finalize`, a reload added a function, or the cluster was saved and restored. The old
program could then not join.

**Cause.** Both took the newest state versions and only final tables from the command's program, and a restore also
the newest protocol.

**Fix.** While an upgrade is open, an added function has its previous state version and provisional tables. A set
names its protocol in an entry of its table layouts that older programs skip, so the format stays. A restore of such a
set keeps the protocol, the state versions that the program can run, and which tables are provisional.

**Test.** The two tests of `protocol_upgrade_test` that end in `rolls_back`.

**Cost.** After an upgrade by a planned stop, the operator runs `upgrade --finalize` too. A set that 0.2.0 wrote has
no such entry, and is restored as final.
