# A review of the tree

The tree was searched with scripts rather than read in full. The modules of the commands, the replayer,
the gateway, the detector's matching and the scan detector were read.

| Question | Method | Found |
| --- | --- | --- |
| Do dependencies point one way? | Each module's includes against the source layout in docs/architecture.md. `scripts/lint` now does this | No cycle. The table had `bench` before `launcher`, which it uses, and lacked `collector`. `cli/output` included the verifier for one JSON function |
| Does each file have one job? | Sizes and names | No file has more than about 400 lines. Listing the usable CPUs was in `launcher`, and a wrong second version in `base` |
| Does logic stand twice? | `duplicates`; functions with one name in several files | Of 52 pairs, 50 are alike only in shape, and one is the overrides of an interface. The last, the end of two scenarios, is now a fixture method. By name: serializing JSON with replacement of invalid UTF-8 (four times) and converting a duration to seconds (about ten times) |
| Is anything dead? | Identifiers that occur once; symbols that no other object file references | Six declarations, now removed. One of them, `FragmentOrderer::release_all`, had only a test as its caller |
| Do names follow the vocabulary? | The first word of every function name; a search for everyday words | `Laggard`, now `PartitionTime` |

## Defects that it led to

- `get_usable_cpu_count` ignored the affinity ([replay-speed.md](replay-speed.md)).
- After a controller had adopted a pause, `resume` marked no saved set as consumed. A later crash and `up`
  would have restored that outdated set without a warning. `resume` now refuses until `--state-dir` names
  the directory. A test covers the flag. None covers the refusal, because only the simulator can produce
  an adopted pause, and it does not run commands.
- `state --table` took a misspelled name for an empty table.

## A second review, by reading

Three models that had written none of the code then read nearly every file of the functions, the control plane,
the commands, the gateway, the replayer and the verifier. Reading found about twenty defects that the scripts, 860
tests and 700,000 simulator seeds had not. None was in replication; most were in commands, which the simulator does not run.

| Defect | State |
| --- | --- |
| A RST and a SYN lifted the block of a `detection_filter`; a new connection inherited `by_flow` thresholds | Fixed, with tests |
| A reloaded `pool_alarm_percent` did not reach the pool's alarm | Fixed, with a test |
| `drain` took a silent store node for drained, so `restart` could kill a group's last copy | Fixed, with a test |
| A repeated `cluster_start` ended every lease; a failed `save` resumed past another's set; a running gateway adopted a capture-time cluster; `init` returned before a restore's reload; a refused `scale` started processes; a long event backlog timed a replay out; five smaller ones | Fixed. Tests came later, for all but the move fault's retry interval |
| Leases after an outdated restore; the error of a rejected reload never clears | Fixed, with tests, which also cover the repeated `cluster_start`. See [port-lookup.md](port-lookup.md) for the first |
| A RST is not recognized after `pass`, or behind a gap | Documented |

## A review of the functions, with reproductions

| Defect | Decision |
| --- | --- |
| A host of `bypass_prefixes` inside `subscriber_prefixes` was unreachable | Between two subscribers, either end may be listed. The test runs only for a packet that would be dropped as `private_destination` |
| A shard's exact bucket expired after 60 s, and the lower bound that replaced it had paid for dropped packets | While the two differ, the row also stays for the refill time of the lower bound. Doing so always would cost a 128-bit division per packet, and rows that are not needed |
| The edge forgot a datagram 2 s after its first fragment, and then held the next one past the NAT's timeout | Each fragment that passes refreshes the deadline. A held one does not, so its wait stays bounded |
| Flows from before a reload to `address_dependent` never admitted their host's other ports | They are counted at their next outbound packet, for one test of a flag. A reload cannot visit rows, and counting always would add a row per flow to the default mode |
| Checksums ignored the final destination of an IPv6 Routing header | Fixed for types 0, 2 and 4. Not for fragments: the IDS sums those itself, after the header is gone |
| A block forwards the later fragments of a refused flow | Documented. They cannot be reassembled, and draw no ICMP error. Dropping them needs a row per datagram, which a blocked source could fill |
| `recover` refused during the planner's quiet period after new store nodes had reported. A first test missed it: a controller that lost its last store node over 2 s ago places the first new one at once. A restarted controller waits | The controller answers "unavailable" until the placement is current, and the client retries |

Each fix has a unit test that fails without it.

The same review's defects in the IDS are in [ids-stream-state.md](ids-stream-state.md) and
[ids-segment-cuts.md](ids-segment-cuts.md).

## A review of processes and of races in tests

| Defect | Decision |
| --- | --- |
| With standard input closed, the cluster's lock got descriptor 0, and `up` then replaced it. An ignored SIGCHLD hid every crash. `ETCD_*` variables reached the local etcd | The program resets these at its start, and filters etcd's environment. Each has a test that failed before |
| `save` succeeded where only the directory was writable, and not its parent. `resume` then failed, so the cluster stayed paused | `save` and a restore first open both lists of consumed sets |
| A collector that always failed was restarted each second, and each crash was kept: about 130 MB a day | The interval doubles up to 32 s. It has no test |
| A test started a cluster while the killed one still held its lock. The helper took a zombie for an exited process, but only the main thread had exited | It now waits for one thread. In a small program the lock was still held in 150 of 200 kills before, and in none after |
| The recovery test assumed that the surviving replica had an entry that needs only the other two | One of those is killed before the entry is written |

Two tests still depend on speed. `OperationsTest` expects "healthy" from a single `status`, which a stall of 80 ms
can spoil. `SoakInjectsRandomFaultsAndSamplesTheMemory` once injected nothing at a load average above 30, because its
cluster did not count as repaired for a minute. Penalties after false failovers would explain that; one try with 14 busy
loops on its two CPUs did not reproduce it.

Each of four readings found new defects, so more remain, most likely in the IDS's handling of odd TCP.

## Left as it is

- `write_history_entry` and a few getters, such as `Raft::get_commit_index`, serve only tests.
- The IDS has its own `reverse_direction` and checksum, because functions see only the API.
- `wait_for_function` stands in `cli` and in `launcher`, with different conditions.
- `spare`, `survivor` and `drain` stay as names: they are the usual terms of replicated systems, and users
  see them.
- Some methods are a verb alone, such as `RuleGroup::scan`, where the class names the object.
