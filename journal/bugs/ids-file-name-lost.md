# A long path or many open requests hid a download's name

- **Found:** An independent model-run test of 54d92a3. `tool.exe` passed `fileext:"exe"` after a path of 220 bytes, or behind 24 pipelined
  or concurrent requests.
- **Cause:** The name came from the request's summary for alerts, which is cut at 240 bytes, and has no URL in a long list.
- **Fix:** With a rule on the names of downloads, such an entry also keeps the whole path. Older entries are read as before.
- **Test:** `IdsFileKeywordDropTest.ALongPathHidesNoFileName` and `PipelinedRequestsHideNoFileName`.
- **Cost:** Up to 128 KiB per connection, which is a counted limit. Each packet pays steps for a list above 32 KiB.
