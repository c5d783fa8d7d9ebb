# Races in the tests that use processes, sockets and clocks

CI failed twice in a row, each time on another rare race. So each such C++ test was read against the
product, with one question: can a correct cluster fail this assertion on a starved machine?

## Method

A wrapper ran one test at a time, and sent SIGSTOP to a random one of its processes for 60 to 300 ms,
with mean gaps of 20 to 100 ms. Those pauses exceed the failure timeout of 50 ms. Other work kept the
load average of the 32 cores between 90 and 390, and it was lower for most runs after the changes.
The rows of the soak and of etcd compare runs that alternated or ran together; etcd's pauses were up to 500 ms.

| Test | Condition | Failures before | After |
| --- | --- | --- | --- |
| The soak's command line (no fault injected) | Pauses | 5 of 20 | 0 of 20 |
| `ScalesMovesDrainsReloadsAndStops` | Pauses | 6 of 12 | 0 of 72 |
| `RollingRestartReplacesEveryProcessAndKeepsTheState` | Pauses | 2 of 12 | 0 of 72 |
| `IsolatesAndRestartsTheCurrentLeaders` | Pauses | 2 of 12 | 0 of 72 |
| The three `EtcdTest`s with writes above 1 MB | Pauses | 13 of 75 | 0 of 75 |
| `FinishesWithoutAController`, `DoesNotCountAMoveThatNoControllerAccepted`, `StatesTheCauseAndWritesFilesIfAMajorityIsLost` | A sleep of 1.2 s before each kill | 7 of 15 | 0 of 15 |
| `AnswersArpRequestsButNotProbes` | 505 shared UDP ports in use | 13 of 800 | 0 of 800 |

With pauses, the changed tree then passed 300 runs of the launcher's tests and 174 of `tests/cluster`.
Under ASan it passed 264 runs with pauses, and 15 on two CPUs.

## Defects of the product

**The soak waited for more than a repair.** A restart waited until each function had converged, which
means that the planned instance is the active one. After a false failover, a leader keeps the standby
active for a penalty of 1 to 32 s. In three runs without a fault, 199 of 354 polls found every replica
caught up and every instance warm, and only convergence missing. A restart now waits for warm instances,
as the manual already said. The longest wait of a run fell from a median of 7.3 s to 0.16 s, and
from at most 30.7 s to 0.58 s.

**A fault could be overtaken.** The injector waited only 20 ms for a fault's thread. If that started
late, a later `scale` reached the controller that should have been dead, or the replay ended before the
kill. The limit now applies only where a leader or the elected controller must be looked up, or
the target has not started. Pauses of
whole processes never showed this; it needs one late thread.

**A new cluster can be ready before etcd has its summary,** which the controller writes asynchronously.
`bench-cluster` then ends with "holds no cluster": once in 20 runs of one test with pauses, and in 3 of 3
with a sleep of 1.2 s before that write. `init` has the same condition. With a wait for the summary, 0 of 6 failed.

**A slow etcd costs the election.** One thread renews the lease of 2 s and writes bundles, and a bundle's
write starts again after each failure. At a load average near 390, one of 10 runs lost the lease nine
times and did not store 5.5 MB in 60 s. The parts are now 128 KiB instead of 1 MiB, so the lease is renewed
eight times as often. Five runs of each build shared one CPU with ten busy loops: the old build had 13 or 14
elections, and the new one the 2 that the test intends. Without that load the test takes about 10% longer.

## Tests that were wrong

| Wrong assumption | Replacement |
| --- | --- |
| The first `status` after `up` or `restart` is healthy, and every `status` exits with 0 | They wait. `IsReadyWhenTheConstructorReturns` checks the first status instead, with a failure timeout of 10 s. After `restart`, the first available status must show 7 nodes, all in use |
| The target of a `move` is still active at the next `status` | It must be, unless a store node has logged a failover or a leader change since; then it must become active |
| A leader does not change between a status and the fault | The killed node must be that leader, or have logged a later term |
| A partition has a leader at each `status` (`ReplayedFramesChangeNothing`; not reproduced) | It waits for one |
| etcd handles 1 to 2 MB within the lease and the request timeout, both 2 s | A save is repeated after a new election, as `ControllerStorage` requires. The rival starts after the large write. The oversized request is repeated only after a timeout |
| A port that the kernel chooses is free. With `SO_REUSEPORT` it can be that of another test's node | The socket tests have a loopback address for each process, and probe without that option |

Four temporary defects checked the replacements: a constructor that returns early, a `move` that does
nothing, and a wrong node for each of the two leader targets. Each failed its test in 3 of 3 runs.

## Wrong guesses

- `up` seemed to share the summary's race, and got a wait for it. Without that wait, the sleep failed none
  of 10 runs: `up` waits for a later write of the spec, which the same thread makes. The change was dropped.
- Nine runs died of SIGHUP. The wrapper most likely caused that, by a stopped member of an orphaned process group. None
  did after it called `setsid`.
- The VXLAN fix seemed to have no effect. The file was edited during its compilation, so the object was stale.

## Suspects that were left

None failed with pauses.

| Test | What would fail it |
| --- | --- |
| `KeepsSendingWhileCommitsAreWithheld` | A false failover from `nat:0` before the packets, so that its kill replays none |
| `ScalesOutWithPacketsInFlight`, `ReplaysThePacketsOfASilentInstance` | A penalty that outlasts the scenario's 8 or 6 s |
| `WritesFilesAndLeavesNoProcessAfterAnInterrupt` | A stall of 1 s after `processes.json`, or of 5 s while it writes |
| `InjectsEachFaultAtItsFractionAndAccountsForDeadProcesses` | A node that needs 1 s for a report |
| `MetricsServerTest`, the other `EtcdTest`s, and any test that names a live node | A stall of 2 s |
