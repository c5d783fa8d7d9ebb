# A block-level copy proves its node's end

**Found by** an independent model-run test of durability.

**Symptom.** Nodes on snapshots of the volumes started a second generation while the first nodes were only paused.

**Cause.** A directory's ID is the inode number of its lock, which a snapshot keeps.

**Fix.** A holder binds an abstract Unix socket named after its incarnation. The next holder trusts the file `holders` only if the last name in it is free.
Comparing device numbers within one boot was rejected: a volume that is attached again can get another number, and its group would then need `recover`.

**Test.** `NodeDiskTest.BlockLevelCopyProvesNoEndOfARunningHolder`.

**Cost.** A node on such a copy starts 1 s later. A node of 0.2.0 has no socket, and one in another network namespace with the same IP address is not seen.
