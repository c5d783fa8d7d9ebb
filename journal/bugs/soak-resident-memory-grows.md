# The stores' resident memory grows in a soak

**Found by** `bench --workload mobile --soak --rate 40000 --flows 40000 --store-nodes 5 --partitions 4 --instances 3 --threads 1
--busy-poll 0s --duration 30m --seed 4102`, on eight busy CPUs, at f7050db.

- **Symptom:** All 72 million packets were verified through 592 faults. The stores' resident size grew from 670 to 740 MB, which exceeds the limit of
  5% plus 16 MB. Their heap grew by 5.7%, and the tables by 7.8%.
- **Cause:** Unknown. No fix was tried. At 122c68b, with seed 4101, the heap and the tables grew as much, but the resident size was a constant
  1,225 MB. That run saw 32 CPUs, and probably prefaulted its heaps, so it does not show that the growth is new.
- **Test:** None; the soak takes 30 minutes.
- **Later finding:** The growing table was the scan detector's `udp_servers`. It is now a [cache of constant size](../scan-progress.md#memory-of-the-udp-servers).
- **Repeated** with the same command at bb5a4237, on a busy machine: 72 million packets were verified through 597 faults, with no loss and a longest delay of
  240 ms. The tables (49.9 to 50.1 MB) and the stores' resident size (805 to 830 MB) were within the limit. Their heap was not: it grew from 340 to 512 MB.
  That cause is untraced. The disk log wrote 10.9 B per packet, against 0.016 in a short run at a high rate without faults.
- **Cause:** The measure, and no leak. In a repeat of 20 minutes the reported heaps grew from 313 to 411 MB, while jemalloc's profiler showed 73, 69 and 70 MB
  in one of those nodes. A node reports the bytes that its event loop has allocated minus those that it has freed, and the disk's thread freed every frame.
  The event loop now frees them.
- **After the fix,** the same command was verified through 594 faults without loss, and every series was flat: the stores' heaps went from 187 to 184 MB.
  The tables had shrunk meanwhile. The longest delay was 1.3 s, at a load average of up to 240 on 32 cores.
