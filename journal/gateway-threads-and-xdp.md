# Gateway threads and AF_XDP

A gateway was one thread, at 0.18 to 0.73 Mpps, so 40 Gbit/s needed 10 to 35 processes. Each sent to every
partition, which divides the batch size by their number. Commits `cb2d004` and `341b804`.

All figures are from `scripts/gateway-load`, in runs of 2 to 7 s on a 32-core VM at load averages of 35 to 145.
They are thousands of packets per second of the gateway's CPU time, and vary by 20% or more.

## The thread that sends is not the one that reads

| Option | Result |
| --- | --- |
| Each thread sends to every partition | Not built: it is the old layout in one process |
| Steer by partition in the kernel | Not built. An AF_XDP socket gets frames only from its own queue, and each mode would need the address plan in BPF |
| Hand packets to the partition's thread (chosen) | One more copy, and one lock and wake-up per batch and thread |

Eight threads reached 221 per core, and one thread 167 to 255. The machine had too few idle cores to show the total rate.

`partition % threads` would give four of eight threads twice the load with 12 partitions. The threads take equal
intervals instead, and a hash of the addresses splits a partition at a boundary. The handoff precedes all checks,
so the fragments of a datagram meet in one orderer even if a router hashes them to different queues.

A thread with time to spare flushes more often than a saturated one, so flushes are limited to one per 500 µs, as in
the benchmark's generator. **Its gain is not shown.** At 150,000 packets/s the cluster took 13.7 µs per packet with it
and 14.7 without behind one thread, and 17.7 and 15.4 behind eight. Waiting for CPUs made batches by itself.

A TUN device sends a flow's replies to the queue on which the flow was last written, so the handoff would move flows
between queues while packets wait. Threads therefore write through a detached queue. That follows from how the driver
works; no reordering was observed or sought.

## AF_XDP gains little on veth

The guess was a factor of 3, from 0.68 against 0.18 Mpps for bare AF_XDP and UDP loops. But the VXLAN gateway
already sends 64 frames per pass with `UDP_SEGMENT`, and packets of one size are the best case for that.
One thread, 100,000 flows, a NAT:

| The routers' receive interrupts | Traffic | 8ec9552 | `xdp-vxlan` |
| --- | --- | --- | --- |
| On the gateway's CPU (veth's default) | 800 B | 226, 251, 164, 219, 174 | 199, 250, 190, 201, 219 |
| In kernel threads | 800 B | 278, 302, 340, 279, 269, 230, 278 | 367, 436, 378, 369, 268, 234, 262 |
| On the gateway's CPU, with routers that poll | 800 B | 193, 179 | 217, 167 |
| The same | `operator`, mean 800 B | 126, 156 | 237, 195 |

- In the first row, half of the gateway's samples were the *routers'* receive path, and 14% were in user mode. A tenth was
  a lock's release, where the wake-ups of the routers show, so they now sleep on a timer instead of on their sockets.
- In the second, 52% is the copy-mode send, half of that allocating and zeroing one socket buffer per frame. The datagrams to the
  cluster take 18%. `recvmmsg`, 32% of the old gateway, has gone.
- Zero-copy removes that send path, but veth has none. Nothing here predicts a real device.
- Routers on UDP sockets with RPS gave 562 for the old gateway and 138 for AF_XDP. Neither is a link: the old one passed 64 kB
  buffers that never became frames, and AF_XDP spent 53% on interrupts to other CPUs.

## Source ports cost the socket mode about 15%

A UDP socket has one source port, so there are 16 per thread, which shortens the runs: 225, 224 and 277,
against 246, 291 and 325 with `--fixed-source-port`. They are the default anyway, because one port
puts a whole gateway on one receive queue of its router.

## Checking without stamps

The verifier needs each packet's stamp and verdict, and a router sees neither. Exporting them would have changed the
gateway under test. `bench-routers` instead tags each packet, and digests all that a NAT must keep, including the one's
complement sum of each checksum with the fields that may change. In the first `mobile` run, 3,335 of 537,238 packets were missing, and the
functions had dropped 3,335, among them exactly the 3,064 that the generator expected to exceed their limit.
