# A planned stop that keeps state

## Problem

State is only in memory, so `down` broke every connection. Snapshots that are read one group at a
time are no consistent set: a shard can hold the operations of a batch that its partition lacks.

## Options

Only the chosen design was built. The others were rejected on paper.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Who stops the stamping? | A flag in the leader: an election clears it. Messages from `down` itself: a late one could pause a cluster that has resumed | An epoch in the controller's spec, which each partition logs |
| How is a shard known to be complete? | Operation counts from reports, which may be old | The shard logs the epoch after all partitions are flushed, and offers a snapshot only at that epoch |
| What is the restored cluster? | The same ID in a new generation: that already means "state may be lost" | A new ID. Gateways and the collector already handle one |
| How do replicas get the state? | As log entries: instances would warm on a partial state | Each voter pulls the snapshot and makes it the start of its log |
| Time while down | Frozen: every later NAT event would have a false timestamp | It passes |
| Who describes the row layouts? | The program that saves: after a package upgrade it is newer than the cluster | The program that ran `init`, through the spec |

A shard's high-water marks are not saved, because they belong to partition generations that the new
cluster lacks. The first request of each origin sets its mark, as after a recovery.

## Why a set is consistent

The controller stores an odd pause revision (first called an epoch), and each partition logs it and stamps nothing
after it. Once every partition has committed its batches, and so its shared operations, each shard logs the revision. A
leader offers its snapshot only if it is flushed at that revision, so a replaced one cannot. The manifest is written
last, and only if the revision and the generations are unchanged. A controller that finds a later revision in a group
than in its spec adopts it; the set's directory is then unknown, so `resume` needs `--state-dir`.

## Measurements

One run on the shared 32-core machine, with other builds running: 1,000,048 flows through four
functions, 288.5 MB of state per store node. `down` took 1.6 s, and `up` 3.6 s.

## A signal to the supervisor

Ctrl-C on `up --foreground` ended the cluster without saving. These were chosen on paper:

| Question | Rejected | Chosen |
| --- | --- | --- |
| Who saves? | The supervisor's own thread: the save waits for the collector, which that thread restarts | A `down` child process, so a signal and the command share all their code |
| How to stop without saving? | A second Ctrl-C: `timeout` and a closing terminal send two signals by themselves | SIGQUIT |
| The save fails | Stop anyway, which loses the state silently | Log the cause and keep running, as `down` does |
| A signal during the restore | Wait until the cluster is ready, and save: that can take minutes | Stop at once. `up` marks the set as consumed only when it publishes its endpoints, because no edge can find the cluster earlier |

## What failed

- The event that reports a recovery was first a function event. The simulator's verifier rejected it
  as unexpected, rightly. It is now a kind of its own.
- The gateway demo requires that its two gateways lose nothing in the cluster, and failed once a
  planned stop ran on them. A gateway cannot be sure which queued packets were stamped, so it drops
  them. The stop now runs on a third gateway, and that check is unchanged.

## The rules as implemented at commit deb23283

`up` starts etcd, a controller, the nodes and an event collector on free loopback ports. Only the
collector is restarted when it dies; `down` also starts a dead etcd or controller, which saving needs. With `--foreground`, SIGINT, SIGTERM and SIGHUP act as `down`, and
SIGQUIT stops without saving. A signal's `down` is tried three times. Signal only that process (in systemd, `KillMode=mixed`).
An interrupted `up` stops its cluster and keeps the state; the next `up` or `down` waits for that.

After a rename of the cluster's directory, commands need its new path. It is `--cluster-dir`, `$CHAINKEEPER_CLUSTER_DIR` or `~/.local/state/chainkeeper`.
It holds `processes.json`, `logs/`, `events/`, `state/` and `stores/`.

## Interrupted and repeated steps

- A set's ID is the cluster's ID and the pause's revision, such as `7826fbc8e6af479f-1`. A backup has an even number there.
- A pause ends only when `resume` has marked every directory that a `save` used for it. Another host's own directory at that path is refused. `resume` returns once every partition has logged the end of the pause.
- `save` waits for a collector if the cluster has had one, or has restored a NAT. After `save`, `down` only stops the cluster.
- `init --state-dir` refuses while a group has no majority. After a `recover`, it names the steps that load the set again.
- `up` prefers the disks of a cluster that stopped without `down` to an outdated set, unless it has `--accept-outdated-state`. It applies a changed chain file even if this program would refuse the saved one's values.
- A backup reads the shards before the partitions, so that no shared operation counts twice. Those in between are missing from the shards.
