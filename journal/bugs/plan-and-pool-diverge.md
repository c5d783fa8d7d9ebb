# The NAT's pool and the limiter's plan differ

**Found by** independent model-run tests of the connectors and of policing.

**Symptom.** With a named pool, subscribers left from the pool of another plan: after concurrent `set-plan` or `release` commands, after a
Filter-Id that names no plan, after a request with two plans, and after a reload that added the pool.

**Cause.** `set-plan` took two stamps. The NAT knew only the plans that had a pool, and stored only those.

**Fix.** The limiter's command is one record that the other functions observe (`Function::observe_command`). The NAT reads the limiters' plan names
from the configuration (`ConfigReader::get_chain_plans`), stores the value that a limiter takes, and finds the pool at each use. A first version took the first known value, which an independent model-run test showed to lose the pool of a second limiter's plan, or of a value that names only a pool.

Resolving the plan in the runtime was rejected. Two limiters may have different names, and each takes its own from one request.

**Test.** `PlanPoolTest` compares the pool with the limiter's `assigned_plans` after 1,000 random changes.

**Cost.** A durable row per assigned plan. The commands still send the second record until protocol 8, for instances of 0.2.0.
The NAT has no row for a plan without a pool that 0.2.0 assigned, until the next request or command.

**What remains.** The NAT comes first, so it also takes a plan that the limiter refuses at `max_buckets`. The command then fails with that cause.
