# Removing prefixes, named pools and larger subscribers

## Problem

A public address belonged to the partition given by its index in the list, so a prefix could only be appended. A returned prefix stayed in the
plan, and subscribers could not reach its next owner. After a reload added a prefix, 19 of 24 new subscribers got addresses that the
border router had no route for. A home router with a /56 was 256 subscribers, each with its own plan.

## Steering

Only the chosen options were built.

| Option | Why not |
| --- | --- |
| The address modulo the partition count | Moves the addresses of existing clusters |
| A map that only etcd has | The chain file would no longer determine the outcomes, which `run`, a restore and the verifier need |
| **`first_partitions` in the chain file** | Chosen. Its default is the old rule, and `reload` prints the line that is missing |

The look-up reads the leases of an address from one partition. So the cluster remembers removed prefixes, and lets them return only to the same
partitions.

A removal requires that the running configuration lists the addresses as drained, but not that they are empty. Only the
partitions know that, and one idle connection would block the reload for hours. The remaining flows end at the reload's stamp, with their release records.

## A change of the pool

The manual said that a subscriber whose pool changes moves as in a drain, but only its new mappings did. After a Start of the same IMSI or an Interim-Update, which
keep the flows, a UDP socket stayed in the old pool for as long as it sent. It now moves with its next packet. That fits the packets from the default
pool in the [tenth check](independent-check.md), whose record no longer exists. A Stop that overtakes a delayed packet would look the same, and is correct.

TCP connections, and UDP flows that only receive, still stayed without a bound: `drain_timeout` had a timer per address, and the old address is not drained.

| Option | Why not |
| --- | --- |
| A timer per subscriber | Two changes in a row leave flows in two pools, with two deadlines |
| A timer per subscriber and address | It can outlive its flows, and then ends those of a later stay early |
| Start the timer at the next packet | An idle connection sends none |
| **A timer per active block outside its subscriber's pool** | Chosen. The block's release erases it, and no packet reads it |

A request or a command updates its subscriber's blocks, and a reload of a chain with named pools reads all blocks. The timers are deferred, since one reload can move every subscriber.

## Announcing

| Option | Why not |
| --- | --- |
| The gateway rewrites BIRD's configuration | Needs its control socket, and outlives a crash |
| A lease waits for every gateway's confirmation | One dead gateway would block the reload, and a gateway does not know what the router has installed |
| **Routes on the readiness devices, in a table that BIRD learns** | Chosen. The kernel withdraws them when the gateway ends, and the plan reaches the gateways before it takes effect |

These routes have a longer AS path than the access router's, because only the latter are withdrawn when BFD loses that router. A more
specific route wins whatever its path, so `pool.conf` is a separate file: an upgrade must not override an aggregate unasked.

## Larger subscribers

A range changes the key of the partition, the bucket, the scan source and the NAT's subscriber. A running cluster cannot merge the rows of 256
keys from several partitions, so a range changes only together with its subscriber prefix. The IDS keeps its quotas per /64, and a release
visits each /64 of the prefix: on a busy machine with 20,000 flows, the four functions took 0.12 ms for a /56 and 28 ms for a /48.
