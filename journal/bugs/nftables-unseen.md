# `trace` does not see a router's nftables

**Found by** the model that wrote [port-traits](../port-traits.md).

**How it shows.** A router's forward chain drops every packet, and `trace` says "delivered".

**Cause.** The agent read only routes and ports. Linux lists nftables, and tells of its changes, only to a process with `CAP_NET_ADMIN`, and the package gives the agent only `CAP_NET_RAW`. I (a model) know of no sign of a chain that needs less.

**Fixed for an agent that has that capability.** Each survey lists the chains. One that a hook calls, and that has a rule or drops by default, adds a way that cannot be followed. Input chains do so only for the router's own addresses, and output chains never.
The tables of the older iptables count too, and root can see those with no capability.

**Open for one that lacks it,** which only warns at its start.

| Option | Verdict |
|---|---|
| Doubt every router whose agent cannot read nftables | Built, and the case passed. The lead, a model, refused it: no audit that follows the released manual would exit with 0 again, and operators would learn to ignore 3. |
| Give the capability in the package | An agent that talks to the network could then change routes. It is left to the operator, as a drop-in. |

**Tests.** `lab/cases/routers/nftables-unseen` shows what is open. `TestOnlyChainsThatCanStopAPacketAreReported` in agent/linux reads real chains, and `TestWhatARouterMayDoUnseenIsNotFollowed` follows the trait.
