# Links and updated members of a rule archive loaded wrongly

**Found by** an independent model-run test of plain use.

**Symptom.** A `*.rules` member that is a link loaded as empty, and one that `tar --append` had updated loaded in both versions.

**Cause.** Every header counted as a file.

**Fix.** The archive loads as its extracted files: the last version of a path counts, and links are followed within it. A link to nothing gives a warning, because a refusal would stop an upgrade from loading the running configuration.

**Test.** `check_command_test.test_feed_archive_loads_as_its_extracted_files`.

**Cost.** The other members are copied once during the load.
