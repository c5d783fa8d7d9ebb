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
