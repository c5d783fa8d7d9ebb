# Reconnecting after a cut

Commit 0eaef6c.

TCP doubles its retransmission timeout, so after a cut of 60 s the next attempt comes 47 s later. On
8ec9552, neither the controller nor the collector was back 10 s after a cut of 15 or 60 s.

| Option | Verdict |
| --- | --- |
| `TCP_USER_TIMEOUT` | It also ends the connection to a paused peer whose window is full, and the node takes a closed connection as a sign of a crash |
| `TCP_RTO_MAX_MS` | Needs Linux 6.15; Debian 12 has 6.1 |
| Heartbeats for each role | The peer monitor does that for the packet path. Every other client would need its own |
| Read `TCP_INFO` every 250 ms, and reset a connection that has backed off for a second | Chosen. It covers every role, and a paused peer's kernel keeps acknowledging |

After a 60 s cut the controller was back in 1.6 s, of which 1 s is its settling time, and the collector in 0.2 s.

I first made every `disconnect` close at once. The test of lent pages failed, rightly: a local peer can still
read them. Such a connection still drains.

Nodes backed off from etcd for up to 8 s after a connection timeout, because slow failures counted as overload. A
request that never connected has cost etcd nothing, and no longer counts.

## Loss on TCP links

Longest delay with 5% loss on every link, 2,000 packets/s each way, 10 s:

| Variant | Three runs (s) |
| --- | --- |
| 8ec9552 | 6.2, 7.4, stopped |
| New edge streams, `TCP_RTO_MIN_US` of 20 ms | 0.27, 0.27, 0.57 |
| The same with 5 ms and `TCP_THIN_LINEAR_TIMEOUTS` | 0.14, 0.15, 0.25 |

The last was not kept: round trips between small virtual machines reach 14 ms, where it would time out without
a loss, and I could not measure that cost. At 10% loss on every link TCP carries less than the offered
100 Mbit/s with either value, and traffic is back 0.07 to 0.23 s after the loss ends.
