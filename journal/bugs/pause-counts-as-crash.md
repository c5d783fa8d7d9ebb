# A pause of both instances counts as a crash of the function

**Found by** the work on [a lost route](lost-route-counts-as-crash.md).

**Symptom.** After SIGSTOP of both instances, the partition was suspended with an alarm, and subscribers' packets were
written to `--crash-dir`.

**Cause.** A silent process whose kernel still acknowledged counted as hung. From outside, a stopped process looks the same.

**Fix.** Only the process can tell. A watchdog thread sends a `HangNotice` to the leaders while the event loop has made
no progress for 250 ms, and a handler of fatal signals sends one before a core dump. Only a notice or a closed connection counts.

**Test.** `FalseAlarmTest.PauseOfBothInstancesIsNoCrash`, `HangNotifierTest`, and on real processes
`test_pause_of_both_instances_is_no_crash`. Two tests had used a pause as their model of a hang, and now stop only the event loop.

**Cost.** One thread per instance, which wakes 20 times a second, and a new datagram. [Behind a filter that drops
all UDP](hang-without-datagrams.md), a pause still counts.
