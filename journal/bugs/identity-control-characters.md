# Control characters of an identity reached the terminal

- **Found by:** a model-run code review.
- **Symptom:** `events`, the port look-up and `state` printed a User-Name's DEL, C1 controls and bidirectional overrides.
- **Cause:** JSON escapes only the characters below U+0020.
- **Fix:** These commands escape the others when they print, which also covers older files.
- **Test:** `test_control_characters_of_an_identity_are_escaped`.
- **Cost:** None. The JSON values are unchanged.
