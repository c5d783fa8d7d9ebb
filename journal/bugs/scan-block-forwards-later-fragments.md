# A block forwarded later fragments

- **Found by:** an independent model-run test of the functions.
- **Symptom:** 90 of a blocked subscriber's 100 fragments passed.
- **Cause:** Only packets with ports were filtered.
- **Fix:** A bounded table remembers refused datagrams by addresses and IP ID.
- **Test:** `ScanBlockTest.BlockDropsEveryFragmentOfARefusedDatagram`, which replaces a test of the old behaviour.
- **Rerun:** The script passes.
- **Cost:** A lookup per fragment. Without a NAT, a fragment that overtakes the first one still passes.
