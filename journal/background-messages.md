# Messages that carry no packets

## Problem

On [60 one-core machines](time-breakdown-through-gateways.md) each IP packet, in or out, costs a host 60 to 70 µs. With spaced frames a host has about 2,000 per second each way, and a fifth of them carried no traffic.

## Counts

These are messages per second and host, from the simulator with 42 hosts, 14 gateways, 14,000 packets/s and a round trip of 3 ms. Messages of one iteration to one peer can share a packet.

| Kind | Before | Now | Change |
| --- | --- | --- | --- |
| Heartbeats and answers to other hosts, each way | 200 | 106 | A response replaces the next heartbeat |
| The same with the host's own instance | 33 | 14 | Likewise |
| Statuses of gateways | 140 | 65 | 5 ms per store node instead of 1, and still 100 to 333 ms |
| Their replies | 21 | 8 | Any datagram of the node counts as one |
| Event queries, and as many replies | 30 | 6 | 4 ms per leader, up to 200 ms |
| Probes of connections and their answers, each way | 42 | 42 | |
| Reports to the controller | 20 | 20 | |
| Clock queries and replies, each way | 16 | 16 | |

That removes about 330 of the packets in both directions, or 2% of a core by arithmetic. Heartbeats are 190 of them, statuses 90 and events 50. It was not measured on separate machines by itself.

An idle host sent 500 packets/s in network namespaces. Its store node woke 400 times a second, its instance 140 times and an idle gateway 120 times. Idle partitions have few responses, so an idle host still sends 430.

## The rule for heartbeats

Only a message that answers one of this node proves both directions: a Raft response, a batch's result or an instance's position. It renews the timeout and replaces the next heartbeat, if the node has a distant peer.
Every fifth heartbeat is still sent, and so is each one after a loss, a late answer or any fault. The timeout is unchanged, and a dead peer has missed two heartbeats by then instead of three.

**Costs.** The first lost heartbeat of a lossy link, and a peer's slowdown, show up to 120 ms later. From 21 store nodes on, progress records lag by up to 233 ms more, and from 7 leaders on, events by up to 175 ms.

## Not done

- **A heartbeat every 50 ms** would save as much and help idle hosts too, but lengthens the timeout.
- **Statuses still grow with gateways times store nodes:** 600 per second and host with 200 gateways, sent by each gateway in bursts of one per store node. They could share packets with frames, which go to another socket.
- **The instance's timer of 5 ms** adds at most one wake-up per batch, and its measure of slowdown depends on it.

## Probes of ended waits

The simulator had 801 hosts and 20 gateways, with four packets a second in each stream. Waits that were only a little long filled each gateway's budgets of probes and queries, and those requests were still sent after the wait had ended.
A probe that a packet needed then took up to a round of 0.8 s. Now such a request takes no turn, and an edge asks for another leader only after twice the interval of probes, if the known one is silent. The two were not measured apart.

| Longest wait, one run each | Before | Now |
| --- | --- | --- |
| Without a fault | 598 ms | 64 ms |
| Through a domain's cut of 4 s, and its heal | 1,043 ms | 186 ms |

Before this change a new gateway took about 8 s to serve all 801 partitions promptly. That was not measured again.

## A domain's cut

On 60 machines at 0.56 Mpps, the elections ended 0.3 to 0.65 s after the cut, one after 1.1 s, and packets then waited 1.1 to 1.8 s for as long as it lasted. The late ones had waited in every step between hosts.
With one partition per host, a third of the hosts then lead two, and no group has a second follower to cover a slow one. That is the likely cause, and is open.

## 303 nodes with default timeouts

`scripts/scale-rehearsal` on four CPUs passed its fault schedule with 75 nodes and 256 partitions (longest delay 372 ms), and with 153 and 512 (243 ms). Both have at least as many nodes per CPU as the run that was never ready.
With 303 nodes and 1,024 partitions on those CPUs, the cluster was ready after 22 s, but etcd then starved and the run ended without a controller. None of these had the public rules.
