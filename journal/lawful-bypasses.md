# A bypass keeps to constraints, or the service is exempt from it

## The problem

A link has one bypass for all its services, and a bridge takes it with no controller there. So a cut sent packets over what they must avoid, for as long as the quorum was lost.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| No constrained service takes any bypass | Safe, but it throws away the protection of most, whose bypasses are lawful. |
| A bypass for each service | A group and a tunnel for each service and hop. |
| The bypass keeps to all its services' constraints, or there is none | Needs nothing of the agent. But one application's service could strip a link's protection from everyone, and one diverse pair that of a whole ring. |
| **The same, but a service that stands in the way is exempt** | Chosen. The third option remains for a switch that takes no exemption, such as one with an older agent. |

An exemption is one flow for a service at a switch. A driver says that it takes them by how it reports a flow that it already had.

## What went wrong on the bridge

- A protection already has the highest priority, so an exemption cannot outrank it. The protection looks it up instead, and an agent rewrites the protections that an older one left.
- I (a model) assumed that `resubmit(port, table)` changes the in-port for the actions that it finds. It does so only for the look-up, and exempt packets were dropped. A case with real packets showed that; the simulator could not.
- The agent took the output to `IN_PORT` for one to a port that had gone, and made the flow drop after a restart.

## Costs and what is left

- An exempt service waits for the controllers after a cut, and carries nothing while they have no quorum.
- An exemption first followed its path by a round, and a fresh seed found that gap. Now one goes with each rule of a constrained service, and is removed once the bypass is seen to be lawful. So such a path takes three changes of flows at a hop, and not one. At a switch with an older agent the gap remains. Late switches [opened it again](bugs/trial-takes-forbidden-bypass.md), until exemptions had serials.
- A bypass counts towards `max_cost` at its planned costs, and by itself. Two that are in use at once can pass the limit until a round stops the path.
- A bypass over a drained link is removed at once, so its link is unprotected until the next is laid.
