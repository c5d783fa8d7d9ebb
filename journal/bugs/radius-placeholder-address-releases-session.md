# A placeholder address counts as an address change

- **Found:** An independent model-run test of d2e54d8.
- **Symptom:** An Interim-Update with the Framed-IP-Address 0.0.0.0 or 255.255.255.254 released the session's real address.
- **Cause:** Since aea75ab, any address outside `subscriber_prefixes` replaces the previous one.
- **Fix:** The parser treats those two, 255.255.255.255 and `::` as absent.
- **Test:** `AddressChangeTest.PlaceholderAddressReleasesNothing`.
- **Cost:** A Stop with only a placeholder goes to every partition, like any Stop without an address.
