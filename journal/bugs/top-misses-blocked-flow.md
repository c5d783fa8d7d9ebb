# `top --by drops` omitted a blocked subscriber's single flow

**Found by** an independent model-run test of the connectors.

**Symptom.** 0 instead of 200 drops per second.

**Cause.** The scan detector ranked by refused attempts, and a flow is one attempt.

**Fix.** A table counts each blocked subscriber's dropped outbound packets.

**Test.** `api_test.test_subscriber_has_its_drop_reasons_and_top_ranks_current_rates`.

**Cost.** One row per blocked subscriber that sends, and one write per dropped packet.
