# Nothing compared the hosts' libraries

- **Found:** A model-run reading of the detector. No halt was reproduced, since that needs two versions of a
  library.
- **Cause:** Versions differ in the damaged input that they accept, in file descriptions and in step counts,
  and a move between them would halt the partition.
- **Fix:** `FunctionType::describe_libraries` joins the table layouts that a joining instance must match. A
  restore ignores it.
- **Test:** `TableLayoutsTest.OtherLibrariesAreRefusedInARunningClusterButNotAtARestore` and
  `IdsDeterminismTest.TheLibrariesThatNodesCompareIncludeTheMagicDatabase`.
- **Cost:** A new upstream version of one of six libraries needs a planned stop. A distribution's patches that
  keep the version are not noticed.
