# A RADIUS request that waited erases a later block or plan

**Found by** an independent model-run test of the requests' history.

**Symptom.** A Start and an Interim-Update waited for 6 s in a cut-off listener, or in their client. A `block` and a `set-plan` were confirmed meanwhile. After the heal the block was gone, and the plan was the request's.

**Cause.** Only requests left a time against which a later one was compared. Also, the copy of an applied Stop acted again once the ended session's row had expired, after 10 minutes.

**Fix.** A request has the effect that it would have had at its first send time, which is its arrival less Acct-Delay-Time. The limiter and the NAT store the stamp time of a `set-plan`, and keep that plan.
The scan detector keeps a manual block that started later; an automatic one may rest on the previous holder's attempts, and ends. A request that precedes a `release` has no effect.
The functions take the time in `admit_session`, so the SDK's callbacks are unchanged. `RequestHistory` also has the session and the timestamp of the last change.

The comparison is between the listener's clock and the stamp clock. A command counts as later only by over 250 ms, so that a request which follows a confirmed command still replaces it.
A listener whose clock is further behind keeps a command for that much longer, and for at most 24 hours.

**Test.** `DelayedRequestTest`, whose oracle is a second address that gets the same requests without a wait.

**Cost.** A durable row per `set-plan` in the limiter, 16 more bytes per address in the NAT, and a history row for 24 hours after a `release`.
