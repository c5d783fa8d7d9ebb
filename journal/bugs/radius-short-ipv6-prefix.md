# A shortened IPv6 prefix voided a Start

- **Found by:** an independent model-run test of the events and of RADIUS.
- **Symptom:** The request was not answered, and the previous holder stayed.
- **Cause:** The parser required every byte within the prefix length.
- **Fix:** Missing bytes are zero.
- **Test:** `AccountingRequestTest.PadsAShortenedIpv6PrefixWithZeros`.
- **Rerun:** The script passes.
- **Cost:** None.
