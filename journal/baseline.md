# The baseline

The tag `baseline` is commit `d259490ed5a1`: the first on which `run`, `bench` and the demo all
worked. Later versions are measured against it, so `bench` keeps its flags and its workloads.

It already has the complete functions, the fault handling and the segmented datagrams, because they
were written in parallel. It has none of the tuning in `polling.md`, `zero-copy-sends.md`,
`benchmark-topology.md` and `compute-cost.md`. `docs/performance.md` has its figures.

The first cluster run of all, shortly before the tag, was verified and took 2.6 s per packet at the
median, on a machine with a load average of 75. On a quiet machine the same code held p50 = 5.9 ms at
only 0.6 Mpps, with 9 cores of store nodes. The starting design had estimated 22 to 31 cores for ten
times that rate.

One difference favours later versions. Their search warms up for 3.5 s, and after a successful
full-length trial tries 15% more. Both searches report only a rate that held for 20 s.

`bench --flows 1000000 --rate 300000 --duration 5s` at the tag, with 4 instances per function, was
verified: p50 1.7 ms, p99 4.0 ms, 302 B per flow and replica.

| Alternating searches, 4 million flows | `baseline`, Mpps | Candidate, Mpps |
| --- | --- | --- |
| 76a3da5: polling, lending, topology | 0.31, 0.69, 0.78 | 2.17, 1.57, 2.87 |
| cab8a00: also the IDS changes, stepwise growth and the upward search | 0.10, 0.78, 0.77 | 0.005, 2.54, 3.13 |

The two collapsed runs coincided with the host withholding the vCPUs.
