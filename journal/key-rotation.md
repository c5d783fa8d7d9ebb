# Replacing the cluster key under traffic

## Problem

A new key took a planned stop: 10 s of total outage on six hosts. The key was also copied into every transport and child process.

## Options

Only the chosen ones were built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| How does a host get the key? | Through the cluster. A holder of the old key can join as a node, and would get the new one | The operator copies it |
| Where is the current step? | In etcd, so that two steps need one command each. An etcd with an old disk would bring a retired key back after a power cut, and units cannot write `/etc` to remember otherwise | In each host's key file, which processes read five times a second. Every step runs on every host |
| Who must be ready? | The controller's nodes: it knows no collector, listener or standby controller. A lease per process: 1,000 renewals on etcd, and a process that is only cut from etcd would vanish | Every transport names the peers that it has heard in the last minute, and the command follows those names |
| Has a silent process exited? | A timeout. A paused process looks the same | Only a refused TCP connection proves it. Anything else blocks the step, until `--force` |
| Open connections | Reopen them. A closed connection is a crash to the peer, so each would cause a failover | The sender proves the new key inside the connection, and changes its secret. Retirement closes only those without a proof |
| Datagrams | Keep a session's ID and challenge, which saves a round trip. A key that is cancelled and added again would then accept a recording | New sessions. Their first datagrams wait one round trip, as at a start |

## Traps

- Two keys have the same one-byte ID once in 256 rotations, and decryption in place destroys its input. An unknown session therefore tries each key on a copy.
- The default data directory was named after the key, so a rotation would have hidden the disks from the next start. The file keeps the first key's fingerprint for that.
- Following the file makes a mistake fatal that was harmless until a restart. So a process ignores a file that shares no key with its own, or has a retired one.
- A controller on a forgotten host could win the election with the retired key. It now checks etcd's fingerprints first.
- The controller writes those fingerprints up to 250 ms after it has read the file, and later if etcd is slow. A `key activate` that followed `key add` at once was refused as having another key. A ring may now be any number of steps ahead of etcd.

## Measurements

`tests/network/maintenance.py`, five hosts on four CPUs of a busy machine, 600 packets/s and 10 RADIUS requests/s, one run each. No packet or session was lost.

| Case | Longest delay |
| --- | --- |
| `rotate_key` | 22 ms |
| `cut_off_old_key` | 30 ms |
| `rotate_key_with_crashes`, which kills a host with its controller, and another host's instance, together | 3.5 s |
