# A full log pipe stops an event loop

**Found by** an independent model-run review across modules.

**Symptom.** A store node whose standard error was a full pipe looked healthy until it won an election, logged
that, and blocked. One crash then stopped all traffic.

**Cause.** The logger wrote on the calling thread. So did `--crash-dir`.

**Fix.** `BackgroundWriter` runs such writes on its own thread, drops them beyond a byte limit, and counts that in
`log_dropped_lines_total`. spdlog's asynchronous logger was rejected: it joins its thread at exit, so a full pipe
would keep a process from ending.

**Test.** `blocked_output_test.test_failover_and_stop_with_full_log_pipes`, and `BackgroundWriterTest`.

**Cost.** One idle thread per process. A line that is logged microseconds before an abort can be lost; the
invariant's own message is still written directly.
