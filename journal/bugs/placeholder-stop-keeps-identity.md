# A Stop with a placeholder address keeps the IPv4 identity

**Open.** **Found by** an independent model-run test of 57023be. No fix was tried.

- **Symptom:** After a Stop with 0.0.0.0 and an IPv6 prefix, a look-up names the stopped user, a regression of 53fc8bf. The prefix `::` makes a request dual-stack.
- **Cause:** By reading: `make_reports` uses the session scope only if no address is left, and `is_dual_stack` tests only for the attributes.
- **Test:** `AddressChangeKnownIssueTest.StopWithAPlaceholder*`, for the Stop.
