# A change that got status 503 undoes a later one

**Found by** an independent model-run test of the connectors.

**Symptom.** An API process was cut off. Its client repeated a block elsewhere and later lifted it. The end of the cut blocked the address again.

**Cause.** The edge resends a record without a limit.

**Fix.** The API gives each record its time of submission. After 9.5 s the leader stamps it as a command that no function reads, as it does with an expired packet. The API reports no outcome that late as a success.
Withdrawing the record at the edge was rejected: it can already wait in a paused leader's socket. A limit of exactly 10 s failed the test, since the estimate of the edge's clock drifts by milliseconds.
The first version expired every edge's commands, so a command-line release could report success without an effect. `OverloadedLinkTest` showed that. The API now marks its records.

**Test.** `ExpiredCommandTest`, and `api_test.test_change_that_timed_out_has_no_later_effect`.

**Cost.** A change, or an audit record alone, is lost in an outage of over 9.5 s; its client had status 503 anyway. The wire format is unchanged.
