# A batch that outlasts the node timeout

Under AddressSanitizer, `test_partition_stops_instead_of_discarding_events` timed out in one of two
runs. Its packets cause 80 alerts each, so one batch took over 2 s. The first guess was slow progress.
`status` showed none: both instances processed the same 774 packets again and again.

An instance sends no report during a batch. The controller unassigned it, and the leader sent
`DetachInstance`, at which the instance discarded the result that the leader had not yet received.

| Option | Release build with a sleep of 5.3 ms per packet |
| --- | --- |
| Discard the cache at once | 605 packets committed after 6 s, and no more in the next 36 s (one run) |
| Keep a cache that has uncommitted results | Over 3,000 packets in 18 s, which reaches the event limit (two runs) |

The second is used. It equals a lost `DetachInstance`, which the protocol already tolerates. It costs
the cache's memory for up to 20 s after a move.

Not tried: limiting a batch by its measured processing time. That would also end the failovers, of
which such a function still causes about one per second.
