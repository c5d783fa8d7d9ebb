# The look-up of an untranslated IPv4 address proves that nobody had it

**Found by** an independent model-run test of the archive, the look-ups and the export.

**Symptom.** A server in `bypass_prefixes` saw the subscriber's own address. `--public-ip` exited with 1, although two requests enclosed the packet.

**Cause.** An IPv4 address without a block event counted as an unused address of a pool.

**Fix.** Status 1 needs a block event of the address, or its pool in a file's first line, which now has the IPv4 prefixes. Any other address has the answer of `--subscriber-ip`.

**Test.** `IdentityLookupTest.UntranslatedAddressHasItsSessionsAndIsNeverProvenFree`, `PortLookupTest.UnusedAddressIsFreeOnlyIfTheFilesShowItInAPool`.

**Cost.** A reload that changes the prefixes starts a file. In the files of 0.2.0, an address that never had a lease has status 3.
