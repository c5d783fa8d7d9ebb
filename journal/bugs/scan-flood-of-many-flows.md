# A flood to thousands of subscribers excuses other scanners (partly open)

**Found by** an independent model-run test of the known issues.

**Symptom.** While a gateway shed a UDP flood to 2,000 subscribers, another subscriber's UDP scan got only `scan_suspected`.

**Cause.** A report with over 512 flows named only their protocol. Also, the row of a named loss expired after 7 s into the entry of all sources, while the overload still kept earlier attempts pending.

**Fix.** A list of up to 4,096 flows now takes several reports, at the same bytes per second. Losses meanwhile join the next list once per flow. The rows last 30 s longer.
The first change alone did not help. A shorter timeout of the gateway's queue was then tried, on the wrong guess that its packets outlasted the edge timeout.

A list that would still overflow replaces the flows of up to 16 senders by one entry each, with the sender's address and port. Such an entry concerns the pending attempts at that target, and the sources that have it as a failed target.
A block stays if its source makes no attempt until that target's row has expired, although a named flow would have counted as one late answer.

**Remaining.** A flood that has both thousands of senders' sockets and thousands of receivers still widens the report. Naming each flow would cost as much as the packets that the gateway has shed.
A bitmap of receivers would bound the bytes, but not the detector's work per record. An entry for a sender's address without the port would need a search of the source's targets at each refused attempt.
The script passes with one sender and 20,000 subscribers, so it now varies the source port.

**Test.** `LossLedgerTest.SteadyFloodOfThousandsOfFlowsIsNamedExactlyAndHoldsItsStartTimeBack`, and `ScanSheddingTest.AnotherFlowsLostAnswerExcusesNoAttemptThatAnOverloadDelays`. For senders, `LossLedgerTest.FloodOfAFewSendersToManyReceiversNamesThoseAndKeepsOtherFlows` and `ScanSenderLossTest`.

**Cost.** Such a flood delays its partition's progress by up to 1.7 s more. A gateway thread keeps up to about 131,000 further entries.
