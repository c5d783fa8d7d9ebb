# After a listener's pause, the look-up names the previous person

**Found by** an independent model-run test of the clients.

**Symptom.** A Stop and a Start waited 2 s in the listener's socket. The new holder's packet got the old identity,
with status 0.

**Cause.** The listener's wait was measured only from when it read a request.

**Fix.** It reports the time since the kernel received the request, as a gateway does.

**Test.** `paused_listener_test`.

**Cost.** None.
