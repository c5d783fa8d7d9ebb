# A refused `Expect` hid the following requests

- **Found:** An independent model-run test of the network functions.
- **Cause:** The parser waited for the announced body whatever the response was.
- **Fix:** After a refusal, the client's next bytes decide: a request line starts a request, and anything else
  is the body. Always skipping the body would have broken clients that send it anyway.
- **Test:** `IdsUnusualMessageTest.ARefusedUploadMayOmitOrSendItsBody`. Its script passes on real processes.
- **Cost:** Responses to such requests are parsed even without response rules.
