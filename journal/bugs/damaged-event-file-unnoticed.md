# Damage other than zeros makes the look-up name the wrong person

**Found by** a review of e02ac71, and an independent model-run test of the event archive.

**Symptom.** A changed byte went unnoticed in an event file's first line or last KiB, in a file without its coverage
file, and in a coverage file. So did a removed line: the look-up proved "nobody" for that lease.

**Cause.** The checksum was in the coverage file, and applied only if the file's first line, tail and size matched.
Damage there looked like another copy, or like a truncation.

**Fix.** Each line ends with a hash of itself and its offset, so a file needs no other to be checked. That replaces
the checksum. A file has hashes in all lines or in none. Without them, each line must be valid JSON, and a `nat_block`
needs its address and a valid action. A second checksum in the next file's first line was rejected: it leaves the
newest file, and any truncated one, unchecked.

**Open.** A changed value or a removed line in a file of 8ec9552 or 2b51db1 leaves a file that another history could
have written, so no reader can find it. Hashing those files at the upgrade would rewrite evidence, and certify any
damage that they have.

**Test.** `PortLookupTest.EveryChangedByteIsAnError`, `RemovedLineIsAnError` and
`DamagedSyntaxInAFileWithoutHashesIsAnError`. `PortLookupKnownIssueTest.ChangedValueInAFileWithoutHashesIsAnError`
shows the rest.

**Cost.** 23 bytes per line. Two collectors' copies of an event differ in `line_hash`. A look-up parses every line of
an older file. The archive's format version is 3, so a collector of 2b51db1 refuses the directory.
