# Faults that were seen once

The README listed these as known issues, without a test. Each was tried again on the code of d538e5e9 or just before it, on a busy machine. None recurred, which does not prove that it is gone.

| Observation | What was run | Result |
| --- | --- | --- |
| Three restarts of store nodes took 1.1 to 2.7 s | The same restarts on unbacked memory | At most 170 ms. [A likely cause](prefaulted-heap.md#a-repair-outgrew-the-heap) is fixed |
| [A throttled store node filled a gateway's queue](bugs/throttled-store-fills-queue.md) | `bench/fault_delays --cases throttle-store-10`, six faults at 100,000 packets/s, without a gateway | No loss, at most 373 ms. That gateway's queue has been replaced |
| [A soak fell 42 s behind](soak.md#a-soak-that-failed) | A soak of 30 minutes at d4e28408, but at 40,000 packets/s | At most 731 ms. Two soaks at the original rate had passed since |
| A store node stayed dead for 6 s after a pause | Twelve pauses of 1 to 8 s in a cluster of `up` | `status` showed it alive after 0.2 to 1.4 s |
| An overload [lost 0.85% of the bystanders' packets](bugs/shared-flood-delays-bystanders.md), and [a flood waited 52 s](bugs/stalls-extend-flood-without-limit.md) | Nothing | Both belong to `LoadShedder` and `CostlyFlowQueue`, which are deleted |
| [4.3 s in a repair at 50 Mbit/s](checks-of-8ec9552.md), on separate machines | Only the simulator's `SlowLinkTest`, at 25 Mbit/s | Under 1 s |
| 6.6 s at 10% loss with cuts | `tests.network.model_check --one-segment --loss 10`, seeds 2 and 3 | 0.8 and 1.1 s |
