# A controller that hears nobody reports an outage

**Open.** **Found by** an independent model-run test of the fix to `status`.

**Symptom.** The controller lost its links to the nodes and the gateways, and the operator still reached it. `status` said `unavailable` and advised `recover`, while no packet waited for over 56 ms.

**Cause.** The gateways' reports, which show that a group runs, use the same links.

**Fix.** Not attempted. The controller cannot tell this from a failure of the site, so the command must ask the store nodes itself.

**Test.** `tests/known_issues/history/isolated_controller_reports_outage.py` is an expected failure.
