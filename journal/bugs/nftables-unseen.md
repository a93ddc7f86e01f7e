# `trace` does not see a router's nftables

**Found by** the model that wrote [port-traits](../port-traits.md). A study (by a model) added IPsec, `tcx`, proxy ARP and discarded errors.

**How it showed.** A router's forward chain drops every packet, `trace` says "delivered", and `audit` exits with 0.

**Cause.** Linux lists nftables, IPsec's policies and `tcx` only to a process with `CAP_NET_ADMIN`, and the package gave only `CAP_NET_RAW`. The agent took every error for "no rules". It never asked about the other three.

**Fix.** One table in `surveyTraits` lists all that the agent reads beside routes. A reader that fails gives the trait `cannot read WHAT`, so no later reader can forget to. Only the errors that mean "this kernel has no such thing" count as none.
`trace` and `audit` name the router and the thing. The table is read each second, apart from the routes: `tcx`, the older iptables and proxy entries have no events, and with 100,000 routes a survey comes minutes apart.

| Option | Verdict |
|---|---|
| Warn in the agent's log | It was so. The answer stays wrong. |
| Doubt every router that cannot read, and keep the package's one capability | Built earlier, and refused: no audit that follows the manual would exit with 0, and operators would learn to ignore 3. |
| That, and the package gives `CAP_NET_ADMIN` and the call `bpf` | Chosen. A thief of the process could now change routes, as that of a bridge's agent can change flows. An operator who takes the capability away gets 3, and the reason. |
| A second process that holds the capability and only reads | Not built. It is the better design if that theft matters. Opening the sockets and then dropping the capability should not do, since netlink checks the sender at each message. |
| A trait for each policy's prefix | Not built. `audit` picks its packets by the flows' prefixes, and would pass a narrower policy by. So one policy doubts the whole router. |

**Left.** An agent of an earlier release says nothing of what it cannot read. No agent looks for IPVS, the older ebtables, BPF on netfilter's hooks or a switching chip. The unit's new lines were not run under systemd.

**Tests.** `lab/cases/routers/nftables-unseen`; `agent/linux/unseen_linux_test.go`, on a real kernel; `TestWhatARouterMayDoUnseenIsNotFollowed` and `TestANeighbourThatMayBeAProxyIsFollowed`.
