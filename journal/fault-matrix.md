# The fault matrix

Commit 6eb73d4. All earlier fault tests used loopback, where no datagram is fragmented, and isolated a
process inside its transport, where TCP never backs off. They could not see the outages of 30 to 60 s.

Faults are rules in a router's forward hook, because a rule on the sender's host returns an error to the
sender. `gso_max_segs 1` makes veth carry real packets, and a counter fails the case if one above the MTU arrives.

## All cases for 40 s

The program of 5d37a6b, three store nodes, 12 cases at a time, one run, on 32 cores with a load of 50 to 150 from other
work. 199 of 200 cases passed. No packet was wrong, reordered or duplicated. The controller was back within 2.0 s
of every heal, and the collector within 0.7 s.

Cells have the longest delay in ms. With `*` the roles exchange no such packets, so the figure is the machine's noise.
"Stops" means that `status` said `unavailable` and named the link; the time is from the heal until all traffic was back.

| Roles | full | forward | reverse | tcp | udp | large |
| --- | --- | --- | --- | --- | --- | --- |
| gateway, leader | 299 | 318 | 321 | 68* | 327 | 58 |
| gateway, follower | 328 | 321 | 291 | 75* | 317 | 97 |
| gateway, shard_leader | 318 | 306 | 275 | 53* | 306 | 35 |
| gateway, controller | 30 | 28 | 57 | 36 | 48* | 101* |
| gateway, etcd | 88 | 99 | 67 | 62 | 79* | 112 |
| leader, follower | 95 | 69 | 45 | 77 | 133 | 98 |
| leader, shard_leader | 89 | 114 | 72 | 74 | 85 | 84 |
| leader, instance | 87 | 74 | 71 | 317 | 69 | 257 |
| leader, controller | 108 | 49 | 86 | 76 | 93* | 100 |
| leader, collector | 60 | 134 | 182 | 54 | 133* | 126 |
| leader, etcd | 113 | 87 | 95 | 88 | 109* | 124* |
| follower, shard_leader | 173 | 126 | 127 | 100 | 131 | 89 |
| follower, instance | 70 | 128 | 76 | 111 | 53 | 262 |
| follower, controller | 65 | 108 | 60 | 82 | 68* | 37 |
| follower, collector | 86 | 80 | 72 | 75 | 46* | 59 |
| follower, etcd | 94 | 115 | 59 | 82 | 69* | 89* |
| shard_leader, instance | 290 | 277 | 277 | 559 | 68 | 255 |
| shard_leader, controller | 172 | 79 | 85 | 82 | 349* | 115 |
| shard_leader, collector | 64 | 66 | 86 | 69 | 93* | 104 |
| shard_leader, etcd | 103 | 101 | 95 | 93 | 111* | 66* |
| instance, controller | 56 | 82 | 99 | 43 | 64* | 56* |
| instance, etcd | 75 | 62 | 60 | 72 | 44* | 40* |
| controller, etcd | 85 | 40 | 59 | 65 | 121* | 44* |
| collector, etcd | 71 | 45 | 54 | 82 | 40* | 62 |
| leader, function | 228 | 184 | 187 | 475 | 29 | 611 |
| shard_leader, function | 220 | 228 | 205 | 503 | 41 | 775 |
| stores, controller | 39 | 40 | 34 | 33 | 58* | 53 |
| stores, collector | 31 | 52 | 36 | 36 | 47* | 37 |
| gateway, stores | stops; 0.4 s | stops; 0.6 s | stops; 0.4 s | 38* | stops; 1.2 s | 46 |
| stores, function | stops; 1.0 s | stops; 0.8 s | stops; 1.2 s | stops; 1.0 s | 22 | stops; 1.2 s |

| Case | Longest delay (ms) |
| --- | --- |
| rack_a-rack_b-full | 255 |
| rack_a-rack_c-full | 307 |
| rack_b-rack_c-full | 508 |
| leader-all-full | 74 |
| controller-all-full | 43 |
| collector-all-full | 56 |
| etcd-all-full | 38 |
| leader-pause | 85 |
| follower-pause | 154 |
| shard_leader-pause | 128 |
| instance-pause | 51 |
| controller-pause | 37 |
| collector-pause | 40 |
| etcd-pause | 28 |
| all-all-fragments | 56 |
| all-all-mtu | 24 |
| all-all-loss | 220 |
| gateway-stores-loss | 304 |
| gateway-stores-loss_burst | 285 |
| all-all-loss_burst | 1384 |

One packet was lost, in `gateway-stores-full`, presumably one in flight whose outcome expired after the 30 s edge timeout.
With the one controller cut from etcd, `status` gets no answer, and traffic flows. With six store nodes, 15 selected cases
passed at 10 s.

On 8ec9552 all nine cases of CI fail, even with its tolerance of 3 s.

## Faults of the test bed

- A first run at 8 s failed 27 cases, with delays above 1 s even where the fault dropped nothing. All 150 processes
  were in one session, to which the scheduler's automatic grouping gave one process's share of a busy machine. Each now
  has its own.
- The one failure above was `all-all-loss_burst`: traffic was back after 1.0 s against a limit of 0.3, and after 0.43 to
  0.66 s in four more runs. I suspected TCP, and tried a lower retransmission timeout, which changed nothing. The
  Python receiver needed that long to read the backlog, and took each time when it read the packet. With the kernel's
  receive timestamps, six runs gave 0.09 to 0.17 s.
- With those timestamps 8ec9552 passed `gateway-stores-loss_burst`, because one second at this rate does not fill the
  reassembly memory. The case now lasts 4 s, and 8ec9552 fails it.
