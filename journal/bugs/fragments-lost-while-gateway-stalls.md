# A datagram is lost if its fragments take two gateways and the first one's gateway stalls

**Found by** an independent model-run test of the packets' history. It is open.

**Symptom.** Of 60 datagrams during a pause or a cut of 3 s, 13 to 20 arrive whole. The other later fragments are `unknown_fragment`.

**Cause.** The other gateway holds a later fragment for 1 s, and the NAT then drops it.

**Tried.** While `complete_until` had not passed the start of the fragment's hold, the NAT marked its drop, and the gateway held and submitted it again, up to 30 times.
That saved the datagrams, but [delivered data to another subscriber](retried-fragment-reaches-other-subscriber.md), so it was undone.

**Rejected on paper.** Holding every later fragment while a gateway is silent: a dead gateway would delay them all for 30 s.

**Left to try.** A retry keeps the fragment's first arrival time, which the NAT [compares with its datagram's](fragment-joins-datagram-of-other-time.md). That needs all of these:

- The retrying gateway holds the partition's progress at that time. Otherwise the leader raises the arrival time to `complete_until`, or expires the fragment, as soon as the stalled gateway has caught up.
- Retries are far less than 1 s apart. Otherwise the progress that one orphan holds makes the next one early, and the lag never ends.
- The leader does not take that gateway for a late one (`ProgressTracker`), and the gateway's overload detection ignores the fragment's age (`InputLag`, `PacketScheduler`).

**Test.** `tests/known_issues/history/fragments_two_gateways.py`, also with `--pause`, is expected to fail.
