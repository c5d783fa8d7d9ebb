# The units and the dashboard, outside the tests

## systemd

The units had passed only `systemd-analyze verify`. They then ran under systemd 252 in a Debian 12
container (`debootstrap`, `systemd-nspawn --private-network`), installed from the package, with one
store node in a second network namespace. One TCP connection through the gateway unit survived a
restart of a store node, SIGKILL of another and of an instance, a package upgrade, and the planned
stop for several hosts.

| Finding | Change |
| --- | --- |
| `systemd-analyze security` rated the units 8.3 and 8.4, "exposed" | A sandbox. They have 2.6, and the gateway 4.0 |
| With etcd down, `init` was silent for 120 s | A command logs its obstacle after 8 s |
| If the old keys were still in etcd, `init` waited for the dead cluster's quorum | It is refused at once, and the error names the remedy |
| `init --state-dir` served snapshots on the interface that leads to etcd, which is loopback on an etcd member | It uses the one that leads to a store node. Found by reading; the run had this topology only after the fix |
| The manual stopped before `init` and the collector | Added |

The container has no udev, so its own `/dev/net/tun` had to be made accessible by hand.

## Dashboard

Grafana is in neither Debian 12 nor the available part of conda-forge, so the dashboard has still
never been displayed. A test now runs Prometheus with the manual's configuration against a live
cluster, and requires data and the legend's labels from every query. Two faults were found by reading:

- The three status panels had range queries, whose last value stays on display after every controller
  has died. They now have instant queries.
- A controller's target file was named after its port, so each restart left a target that raised
  ProcessDown for good. The controllers of `up` and of the unit now have fixed names. A gateway's
  file still has its process ID.
