# A local cluster cannot finalize a new protocol

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `upgrade --finalize` named the process of `up` as old. After `--force`, `restart` restarted no drained
node.

**Cause.** The supervisor keeps its program. It reads the cluster's status only to confirm a drain directly before a
kill, and that fails once the protocol is newer than its own.

**Fix.** The supervisor of 0.2.0 cannot execute another program, so the commands adapt. `upgrade` ignores its
protocol. `restart` asks it to confirm a drain only if it can read the status; otherwise the next `restart` waits for
the supervisor's queue before it cancels drains.

**Test.** `protocol_upgrade_test.test_old_supervisor_restarts_scales_and_saves_a_finalized_cluster`.

**Later programs.** A program two protocols later could not connect to the supervisor, because the handshake refuses it. From protocol 8 on the supervisor accepts any version, and its messages are frozen
(`AuthenticationTest.RefusesAMuchLaterProtocolUnlessItAcceptsAny`; no such program exists for a test on processes).

**Cost.** The released supervisor of 0.2.0 still refuses a program without protocol 7, whose `restart` then says to run
`down` and `up`.
