# While a gateway was late, a later fragment joined another subscriber's datagram

**Found by** a model-run search for the cause of [a similar leak](retried-fragment-reaches-other-subscriber.md). Both cases showed on real processes, also without the retry, and neither without its fault.

**Symptom.** A server used one identification for two subscribers of a public address, 15 s apart.

- A gateway had crashed, and the second datagram's first fragment was lost. Its later fragment reached the first subscriber.
- A paused gateway had the first datagram's later fragment. After the pause, that reached the second subscriber.

**Cause.** The NAT matched a later fragment by its key alone. But a late gateway keeps overdue rows for up to the edge timeout, and delivers old fragments after new ones.

**Fix.** A datagram's deadline follows the arrival times of its fragments instead of their stamps. A later fragment must arrive by the deadline, and at most `fragment_timeout` before the latest fragment. The row's layout is unchanged.

**Test.** `NatWaitingPacketTest.OverdueDatagramGetsNoFragmentThatArrivedAfterItsDeadline` and `WaitingFragmentJoinsOnlyADatagramOfItsOwnTime`.
`LaterFragmentFindsItsDatagram` now gives its fragments their wait of 30 s: without it they arrived 30 s after the first ones, which is this bug.

**Cost.** A datagram is lost if only some of its fragments wait for over `fragment_timeout` in a kernel queue without timestamps.
