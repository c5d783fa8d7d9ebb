# Without a controller, the API read subscribers by the chain from before a reload

**Found by** an independent model-run test of the connectors.

**Symptom.** Status 200 without a block that it had just confirmed, and 400 for a new prefix.

**Cause.** Reads took the chain from the last status that any read had fetched, while changes followed etcd and the store nodes.

**Fix.** The cached status takes the layout and the configuration from that same source whenever it is newer.

**Test.** `api_test.test_read_without_a_controller_follows_the_last_reload`.

**Cost.** None.
