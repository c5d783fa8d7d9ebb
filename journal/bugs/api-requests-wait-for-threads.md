# Blocked requests held all threads of the API, and a waiting change never expired

**Found by** an independent model-run test at the system's limits.

**Symptom.** Reads of a stalled partition delayed every request. A change that its client had given up was stamped after 13 s, and replaced a later one. A paused process had the same effect.

**Cause.** 512 connections shared 128 threads, and the expiry started when a thread submitted the record.

**Fix.** Each connection has a thread, and at most 128 of them read from instances. The expiry counts from the kernel's receipt of the request (`tcpi_last_data_recv`). A change is refused if it has already waited 3 s, or if its client has closed, because a TLS closing alert would renew that time.

**Test.** `HttpsServerTest`, and `api_test.test_change_that_waited_in_a_paused_process_has_no_effect`.

**Cost.** 384 more idle threads. A client that shuts down its sending side before the answer gets 503 for a change.
