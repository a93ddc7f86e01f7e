# What no flow shows of a port

## The problem

An output named only a port, and `trace`, `audit` and a service's status each assumed the best of it. Model testers lost every packet in nine ways while all three said "sound".

## How the view learns of it

Only the chosen options were built.

| Option | Verdict |
|---|---|
| A new kind of statement, with a record of its own | It changes what a block does, and needs new proofs and reads. |
| The agent rewrites each flow that outputs to such a port | One carrier would change thousands of flows, and the controllers would take their rules for altered. |
| A flow that stands in for each trait | Chosen. No wire, record or rule of a block changes. An earlier agent reports none, and is judged as before. |

## Gateways

| Option | Verdict |
|---|---|
| Each route names its gateway | The view has 32 bytes for each of a million routes, and an IPv6 address as text can take more than that. |
| The agent compares the neighbour table with the link's frames, and no more | A gateway has no entry there until a packet is sent, so an idle network would never be sound. |
| One trait for each gateway of a port, which the trace looks for among the neighbour's addresses | Chosen, with the comparison as a second check. |

## What it costs

- One strange gateway makes all routes by a gateway on that port unfollowed, in that family.
- A network with an appliance never gets the exit status 0 from `audit`. Counters could show that an appliance gives nothing back, but not whether it means to.
- A customer's dark port makes its services count as down, and a route to an unused dark interface is a black hole.

## What is left

`rp_filter` and tc's hooks became traits later, in `routers/source-checks-unseen`. A traced packet has no source, so both only add a way that cannot be followed.
Linux lists nftables only for `CAP_NET_ADMIN`, with which the agent could also change routes. To doubt every router for want of it would leave no audit sound. So an agent reads it only [if it is given that](bugs/nftables-unseen.md).

The agents do not read IPsec, nor whether a bridge's own port is up. Whether a host answers on a lit port is not known.

## Details at 0dd39ee7

### The facts that an agent reports

| About | Facts |
|---|---|
| A port of your bridge | It is dark or blocked by a spanning tree, has `no-forward` or `no-receive`, is protected, or is a patch port or a tunnel. |
| An adopted port | It has a twin, shares a VLAN, is filtered, or leads to an appliance. |
| A bridge | It has in-band control or a mirror, or fails open. A table passes its misses on, which the agent checks each second. A filter gets no packets. |
| A router's port | It is dark, does not forward a family, or has `rp_filter`, proxy ARP or NDP, ARP off, IPv6 disabled, or a hook for tc, `tcx` or XDP. Its own addresses, its routes' gateways, and which of those do not answer. |
| A router | It has rules for netfilter, or IPsec policies. |
| Any switch | Its agent cannot read something. |

A router's agent looks for its facts once a second, and less often with thousands of interfaces or neighbours. It cannot read `tcx` where it may not call `bpf`: in a container that forbids it, or before Linux 5.19 with `kernel.unprivileged_bpf_disabled` set.
