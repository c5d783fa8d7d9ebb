# `down` could not save after a copy replaced `credentials/`

- **Found by:** an independent model-run test of 8ad0936.
- **Symptom:** etcd's handshakes failed, although the files were identical.
- **Cause:** A regression of 8ad0936. etcd read its certificate through a descriptor of the deleted directory.
- **Fix:** The descriptor is that of the cluster directory.
- **Test:** `MovedDirectoryTest.test_down_saves_after_a_copy_replaced_the_credentials`.
- **Cost:** None.
