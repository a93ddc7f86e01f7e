# An ingress filter that is deleted while no agent runs passes everything

**Found by** a model, which wrote a case for this admitted limit.

**How it showed.** The agent was dead, and a script deleted the filter by its cookie. The agent's flow for misses stayed, and passed all that the filter had dropped.

**Cause.** No flow can depend on another's presence, and only the agent removes the flow for misses.

**What was tried.** A deletion takes the flow for misses along if that bears the filter's cookie. It was given that by hand, on a real bridge with no agent, in one run.

| The script | Forbidden packets that arrived, of 20 | Allowed ones |
|---|---|---|
| deletes by cookie | 0 | 0 |
| deletes by match | 20 | 20 |
| deletes by cookie and adds the filter again, in one bundle | 0 | 0 |

So one kind of loss stays open, and every correct reload would stop the whole bridge until the agent has acted. It was not built. To let the flow lapse unless an agent renews it would stop each filtered bridge whose agent dies.

**Fix.** The filter is now a bridge of the operator's flows alone, and a miss there drops. The agent has no flow for misses that could stay.

**What is left.** A script that deletes a filter's drops and leaves its last flow, which passes the rest, has written a filter that passes everything. A list of what is allowed has no such flow.

**Test.** The case `ovs/ingress-filter-lost-without-agent`.
