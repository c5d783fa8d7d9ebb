# One request to the metrics port exhausts a node's memory

**Found by** an independent model-run review across modules.

**Symptom.** An endless request line, header or chunked body was buffered whole. Under a memory limit, another user
aborted all three store nodes.

**Cause.** cpp-httplib 0.11 limits only `Content-Length`, and has no option for the rest.

**Fix.** `HttpServer` uses Boost.Beast, whose parser has limits: 16 KiB, no body, 10 s for the request and for the
response. Subclassing httplib's server was rejected, because its accept loop queues descriptors without a bound.

**Test.** `MetricsServerTest.ClosesAConnectionWhoseRequestNeverEnds`.

**Cost.** None on the packet path. One more slow file to compile.
