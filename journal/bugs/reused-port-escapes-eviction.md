# Idle flows on reused ports are never evicted

**Open.** **Found by** an independent model-run test of 57023be. No fix was tried.

- **Symptom:** 2,000 flows on the ports of reset connections filled a server's 64 MiB, and 10 of 10 split signatures then passed. A regression of fa50497.
- **Cause:** By reading: the expiry of a displaced flow calls `FlowTable::release_flow`, which erases the live flow from the idle index.
- **Test:** None yet.
