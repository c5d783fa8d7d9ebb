# Shedding by overload detection

A [fair queue](overload.md) has replaced this design.

## Problem

Queues were FIFO and bounded only in bytes. At commit 8ec9552, 24 subscribers who downloaded zero-filled files made all
others wait 30 s and lose 18%. [Heartbeats during long batches](busy-instances.md) had since addressed the false
failovers, but not the queues.

Three questions decide the design: what a packet costs, whose packets to shed, and when.

## What a packet costs

| Option | Verdict |
| --- | --- |
| Packets and bytes, as the edge sees them | Cannot find one subscriber with a few packets of 5 ms each |
| The instance times each packet | Not built. A preemption would be charged to an innocent packet, and results would differ between instances |
| **Functions report counted work** | Chosen. The IDS already counts steps of about 10 ns. From 2 µs on they travel as an action, so no message changed |

The edge adds 1 µs per packet and 1 ns per byte. Only ratios matter: the controller measures the capacity in the same unit.

## Whose packets

**Max-min fairness fails,** by calculation. In `mobile` the heaviest download has about 2% of its partition's capacity,
and each of the 1% of subscribers who double the load has 0.4%. A fair share is 0.13%, so the bystanders would lose
about a quarter of their packets. The rank is therefore the *increase*: load up to twice a subscriber's baseline counts
1/32. If nobody has increased, the heaviest still go first.

- Shed packets count towards the rank. Otherwise every causer would settle at its admitted rate, which is below that of
  an ordinary HTTP transfer.
- The probability of admission falls by a factor of 4 for each quarter of an octave above the threshold. A hard threshold
  would starve the top subscriber; a proportional one would sit among the bystanders.
- At first the baseline counted admitted packets. A heavy subscriber that was being shed then lost its baseline, its rank
  jumped 32 times, and the delay swung between 220 and 400 ms in the queue model. During shedding, traffic now sustains a
  baseline but cannot raise it.
- Behind a NAT, an inbound packet does not name its subscriber. The edge learns the owner of each public port from outcomes.
  An unknown port counts against its address, so a flood of unmapped ports costs each idle flow there one or two packets:
  0.13% of all bystanders' packets in the model, with 4% of the addresses flooded and 2 s of earlier traffic, and under 0.1% with 7 s.
- Shedding 80% of a subscriber's replies would put it at the scan detector's `failure_ratio`. Each forwarded SYN or UDP datagram
  therefore exempts one inbound packet to its port.

Without congestion the edge parses one outcome in 64, and does nothing at ingress. The tables take 6 MB per edge.

## When

A delay alone proves nothing. A failover, a slow node and a slow path all have one, and must lose no packet.

| Rule tried | Counterexample | Remedy |
| --- | --- | --- |
| The delay has stayed above 100 ms for 3 s | A path of 150 ms was starved | It must also have grown |
| It has not fallen below its value at the start of those 3 s | Shed while the backlog of a replaced slow node drained | Compare with the maximum |
| The load rose by 25%, and the delay set three records | A sender with a fixed window on a machine that gets slower | The backlog must grow by 2.5 ms of CPU time |
| The same, above 5 ms + 1.5 times the normal delay | 60 one-core hosts have 8 ms when idle and 20 to 110 ms under load. Steps to 0.8, 1.1 and 1.4 Mpps lost 0.2 to 0.8% | From a normal delay of 4 ms on, the target rises 40 times as fast, to 250 ms |
| The rise is relative to the mean of the last 0.5 s | An edge that was descheduled lowers that mean, and then catches up | Compare with the mean's recent peak, and credit a gap of up to 0.4 s. A surge right after a gap is shed that much later |
| Each step without a record cancels one record | Packets of 5 ms made the delay so uneven that it reached 228 ms first | Only a fall of 5 ms cancels them |

During shedding, the admitted load is the processed load times 1 + (1 - delay / target) / 3. It never falls below
1.1 times the load before the surge, so a failover during an overload does not reach the bystanders. If the delay still
grows, that minimum becomes 0.85 of the measured capacity.

## Results

Each row is one verified run at commit 117ecc0, before the later remedies above, on 8 CPUs: `bench --workload mobile --flows 330000
--partitions 1 --instances 2 --store-nodes 3 --threads 1 --rate 200000 --duration 8s`, with 330 further subscribers for 6 s.
Before the overload, p99 was 0.6 ms. No run had a failover or a further scan event.

| `--overload`, rate | Shed of it | Others' loss | Their p99; longest delay | p99 in the next second |
| --- | --- | --- | --- | --- |
| `packets`, 3 Mpps | 56% | 0.008% | 12.1; 18.5 ms | 1.0 ms |
| `text`, 0.12 Mpps | 44% | 0.005% | 11.6; 25.0 ms | 1.2 ms |
| `zeros`, 0.39 Mpps | 43% | 0.056% | 13.1; 28.2 ms | 1.2 ms |

At commit 768f200, beside 300,000 packets/s and on a machine that ran other work, `packets` (73% shed) cost the others 0.006% with a
p99 of 21.6 ms, and `text` (76% shed) 0.053% with 48 ms. Whether the noise or the later remedies raised the delay is not known.

The later changes and their measurements are in `bugs/`: [restarts](bugs/store-restart-sheds.md),
[bystanders](bugs/overload-sheds-bystanders.md), [costly floods](bugs/costly-flood-delays-bystanders.md),
[replies](bugs/shed-replies-block-innocents.md) and [cuts](bugs/shed-after-cut.md).

## Limits

- An overload without a surge, such as a lost instance at peak load, queues for 3 s first. With 15% too little capacity
  the model's delay peaks at 0.6 s. That is the price of losing nothing to a slow node.
- Each edge thread needs 2.5 ms of backlog of its own. If many share an instance, the first peak grows with their number.
- Cost that a function does not report looks like a loss of capacity, and the heaviest subscribers pay for it.
- A gateway thread whose own CPU is the bottleneck loses packets in its receive ring, of all subscribers alike.
