# A gateway with unread output stops following the cluster

**Found by** an independent model-run review across modules.

**Symptom.** Once its counters had filled the pipe, a gateway missed a new cluster and ignored SIGTERM.

**Cause.** The thread that applies updates also printed the counters.

**Fix.** They go through a `BackgroundWriter`. At exit the gateway waits 2 s for the reader, and exits with 1 if a
write has failed.

**Test.** `blocked_output_test.test_failover_and_stop_with_full_log_pipes`.

**Cost.** Counters beyond 1 MiB of backlog are dropped; they are cumulative.
