# Tests that fail on a busy machine

**Found by** two CI runs. The tests had passed in every earlier run of the same source.

## `BenchTest.VerifiesReturningSubscribersThroughTheLossOfAHost`

**Symptom.** The run's log had no reason. 60 runs on four busy CPUs passed. With random pauses of the processes, 1 of 40 failed: all 30 first packets of one returning subscriber were dropped.
With single threads of `bench` stopped for 60 ms at a time (`PTRACE_INTERRUPT`), 8 of 12 runs lost a multiple of 30.

**Cause.** A defect of the load generator. A sender read the clock, was descheduled, and then saw a response that another thread had received meanwhile.
Its packets therefore had an arrival time before their subscriber's Start, and the NAT rightly dropped them as those of the address's previous holder. A gateway takes the arrival time from the kernel, so it has no such race.

**Fix.** The sender reads the clock after the count of responses. With the same stops, 0 of 12 runs lose a packet. The test is unchanged.

## `overload_test.test_full_windows_bound_memory_until_the_chain_recovers`

**Symptom.** A store node grew by 40.4 MiB, against a limit of 40. It normally grows by 24.

**Cause.** The limit assumed that no leader changes, and a busy machine causes elections. A node needs about 2.5 MiB more for each partition that it leads, for the input to the instances.
With random pauses of the store nodes, the peak was 28 to 44.5 MiB, and 26 to 44.1 MiB in 0.2.0. It is bounded: from the 5th to the 30th forced election it stayed at 38.4 MiB.
A failure timeout of 10 s did not remove the cause, because a descheduled leader also hands over (38.5 MiB).

**Fix.** The test was wrong. It keeps 40 MiB for the instances, and for the store nodes unless one has replayed packets or leads more than three partitions. Otherwise a store node may grow by 56 MiB, of the 140 MB that wait.
`test_leader_changes_with_full_windows_bound_memory` forces six rounds of elections.

## `api_test.test_tokens_and_the_api_outlast_a_rotation_of_the_cluster_key`

**Symptom.** `key activate` refused for "a process at 127.0.0.1:40445 (no answer)".

**Cause.** The nodes list the addresses of commands that have recently exited, and the survey takes a closed port as proof of the exit. A parallel test had begun to listen on that port.
With listeners on all freed ports, the test fails every time, also on 8d3b8617. The product cannot tell such a listener from a process with another key, so it rightly refuses.

**Fix.** The tests that run `key` or `upgrade` have a network namespace of their own.

## `IdsLinuxStreamTest.InvalidSegmentsNeitherChangeNorStallAStream/ServerIpv6SynCookies`

**Symptom.** Linux did not answer the first SYN of the first trial.

**Cause,** by reading. The kernel adds the local route of an IPv6 address in a work queue, which had not run yet.

**Fix.** `LinuxHost` waits for that route.
