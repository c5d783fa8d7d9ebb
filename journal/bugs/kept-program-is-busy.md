# The program that `host` had just kept could not start as a stand-in

**Found by** an independent model-run test of the operator's tools.

**Symptom.** ETXTBSY after 8 of 8 starts.

**Cause.** `std::filesystem::copy_file` opens its target without `O_CLOEXEC`, and the nodes that another thread started meanwhile inherited it.

**Fix.** The copy uses its own descriptors. `close_range` in the child is no option, because a local cluster's processes inherit their directory (`descriptor_path.h`).

**Test.** `KeptProgramsTest`.

**Cost.** None.
