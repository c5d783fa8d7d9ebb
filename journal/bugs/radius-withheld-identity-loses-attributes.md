# A withheld identity lost its attributes

- **Found by:** an independent model-run test of 46e4bda.
- **Symptom:** A Start from a slow clock followed `subscriber release`. The next Interim-Update had only User-Name, and set the
  identity without the Start's Calling-Station-Id.
- **Cause:** The history withheld an identity by deleting it.
- **Fix:** It stores the identity with a mark, which a later report removes.
- **Test:** `RequestOrderTest.WithheldIdentityKeepsTheAttributesThatAnUpdateOmits`.
- **Cost:** None.
