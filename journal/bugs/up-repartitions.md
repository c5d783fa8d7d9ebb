# `up` repartitions a set if the chain file omits `partitions`

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A set of 8 partitions returned with 16, and without its flows.

**Cause.** Only `init` took the set's count.

**Fix.** `StateRestorer` takes it, for both commands.

**Test.** `planned_stop_test.test_up_keeps_the_partition_count_that_the_chain_file_omits`.

**Cost.** None.
