# Export: one sender, and a cursor that only the receiver advances

## Problems

- Every collector has every event, in its own interleaving, so a byte offset means nothing to the collector that takes over.
- Syslog and IPFIX have no acknowledgements, and the promise is that an outage loses nothing.

## Who sends

| Option | Judgment |
| --- | --- |
| Every collector | No takeover, but each record arrives twice, always |
| A lease and the cursor in etcd | No takeover while etcd is down. With 1,000 partitions, a cursor every 30 s is about 160 MB of history a day |
| **Claims with terms, on the connections that already copy files** | Chosen. The partitions say which collectors make progress. Two senders only repeat records, so no majority is needed |

## The cursor

It is the set of confirmed log ranges, which collectors merge, plus byte offsets in the collector's own files, which make a restart exact.
A file is skipped if its ranges are in the set. Within a file, a line has no batch number, but its sequence number is at least its batch's first,
so a line below the end of a confirmed range is confirmed. Timers' events have the next record's number, so those after an idle partition's last packet repeat.
Their timestamps would decide most of them, but an overdue timer's event is dated before its batch, and would be lost.

A first design skipped files older than a `backfill` duration at the first start. A new collector would have marked its peer's backlog as confirmed. `since` is absolute, and needs no state.

## When a record has arrived

| Option | Judgment |
| --- | --- |
| When the peer's kernel acknowledges it | A paused rsyslog that is then killed loses its receive buffer, up to 6 MB |
| Repeat the last seconds after a failure | The same, if the pause is longer |
| Repeat the last 8 MB | Safe, but on a quiet stream that is days of records for each reconnection |
| RELP | Only rsyslog speaks it, and IPFIX has nothing like it |
| **Close the connection, and await the receiver's FIN** | Chosen. A kernel resets a connection that is closed with unread bytes, so FIN proves the read. It costs a connection every 30 s |

The next connection opens at once and sends after at most 5 s, so a receiver that never closes still gets everything; only its cursor stays, and the lag shows that.

UDP has only ICMP errors. That covers a stopped nfcapd, which has no TCP. A datagram that is dropped silently is an inherent limit: the sender's input is the same as if it had arrived.

nfdump 1.7.1 ignores elements 361 to 364 in IPFIX (tried with a hand-made message), so the record repeats the first port as element 227.

## The rate

`scripts/integration-bench export` passed with 5,000 and 10,000 returning subscribers: the archive, rsyslog and nfcapd had equal counts. At the full size of 300,000, on 32 vCPUs at cf0519cb, it **failed** before the counts were compared.
All 133 samples of the lag were 0, but an unanswered request for the metrics counts as 0 too. The benchmark's verifier then waited 60 s in vain for the events of a scan detector's shard.
The cause was not traced. The returns had overloaded the cluster for seconds, so the store may have forgotten events that only the collector had read, and not the benchmark.
