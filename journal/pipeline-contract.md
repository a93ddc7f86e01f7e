# What passes between the controllers and a bridge

## The problem

Two studies were made apart. One gave Cairn a bridge of its own, in which every flow is a permit. The other put the path in the packet.
Their prototypes disagree on waypoints, on bans and on what a filter may overwrite, and the deriver and the driver had to be built at the same time.
So the lead (a model) first fixed the types between them, in `internal/state/segment`. These choices were made by reasoning, before any measurement.

## Choices

| Question | Options | Choice, and why |
|---|---|---|
| What is one rule? | A claim, a step and a label rule for each visit, as in the bridge's prototype; or one rule for all that a switch does with a service | One rule. It is replaced whole, so no mixture inside a switch needs an argument, and a repair is one report. |
| What does a leg's end match? | The tag alone; or the service's number, the leg's index and the tag | All three. Whoever can read the view can compute tags. Against 4,000 rules at one switch, about 2^36 tries of a name would find a service with another tenant's tag. Numbers cannot be chosen. |
| Which claims are certified as a set? | All of the switch's; a difference with a digest of the result; only those that lie within another | Only the nested ones. The whole set is about 50 kB at the fullest national switch, in every round that has a write. A difference is taken against the view, which the agent is ahead of, so it would often be refused. A claim that lies within no other can widen nothing when it is missing. |
| When does that set travel? | When the reported digest differs; or with every ingress rule | With every ingress rule. A service that is removed and put again leaves the view's digest right and the agent's set wrong, which is `returning-service-outruns-its-bar` again. |
| Which traffic of a tenant's port is the operator's? | Whatever no certified claim takes; or only the VLANs that the switch's administrator names | Only what is named. Otherwise a new tenant's packets go to the operator's bridge while the agent is dead, which is `new-tenant-without-agent` again. |
| Who numbers a switch's links? | The switch, as routers do for adjacency segments; or the view | The view. A replaced switch would number its links anew, and an old header could then cross what it must avoid. |
| A path that is too long for the link's room | Nest headers without bound; or end the leg, and start another | Another leg. A fixed bound is what lets a link either have room or carry nothing. |
