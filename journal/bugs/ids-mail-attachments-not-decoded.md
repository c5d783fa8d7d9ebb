# `file.data` missed ordinary mail attachments

- **Found:** An independent model-run test of the network functions.
- **Cause:** Only `filename=`, `name=`, base64 and `multipart/` were known.
- **Fix:** Quoted-printable, the names of RFC 2231 and forwarded mails are decoded.
- **Test:** `IdsUnusualMessageTest.MailAttachmentsInEveryOrdinaryFormAreDecoded`. Its script passes on real
  processes.
- **Cost:** None.
