# Bonds: what a link and a gate rest on

**Superseded for gates** by [tokens](link-tokens.md). A link's "up" still rests on its bond.

A dozen bugs had one cause. A port's "up" and its gate each rested on something remembered: an old record, or the last handshake since the light came. Keep-alives showed
only that something answered. Now a port has one *bond*, and both end with it.

| The bond | Begins | Ends |
|---|---|---|
| Shaken | at a handshake, whose offer signs both keep-alive nonces | when light or keep-alives fail, or a handshake shows another far end |
| In doubt | at a new nonce, or at the agent's own start or reboot | also at a deadline, unless a handshake comes first |

## The hard part: a restart with no quorum

A restart must lose no packet, and rules must stay without a quorum. But a handshake needs boot numbers, and a boot needs a quorum.

| Option | Outcome |
|---|---|
| A new nonce has 10 s to shake hands | Shuts every gate of an agent that restarts in an outage, or in a boot of the whole network that takes longer. |
| Keep the gate while keep-alives go on | That was the bug: any agent answers them. |
| Keep the neighbours' keys on disk | The agent would need a write for each change of cables, and each driver a place for it. |
| **A greeting: each end signs the two nonces, if it has held the link since before the other's** | Chosen. It needs no counter and no controller. It only puts off the deadline, so it can keep a gate and never open one. |

The end that did not restart knows the key, and takes no other. The end that did takes the greeter's word until it has booted, and then checks the key against its record.
That is safe against miscabling: a switch that has lost the light gives no greeting, and one that was bonded elsewhere stops giving them within four keep-alives.

What is left: if two switches' agents are both stopped while their cables are crossed, and neither can boot, each keeps its gate for the other until one can. Both
fence, so no host's label gets in. Somebody who plugs in during a restart and forges the protocol can do the same. `TestRandomCabling` names the first case as its one exception.

## Checks

`TestRandomCabling` moves cables with and without loss of light among four switches, a spare and a host. It restarts agents and bridges, turns agents to report-only, and takes the
quorum away. It watches every gate every 5 ms, and at the end compares the view with the cables. 3,000 seeds passed. Its only failures on the way were its own: it
emptied a restarting bridge's gates before the agent had seen the ports go dark.

Each rule was then taken out in turn, and some test failed each time. On three real bridges, agents of the last release were replaced one by one, and then all three were
restarted with every controller down; 46 bursts of 20 packets all arrived.

## As built

These are the details and figures of the design as it stood at 47547c68.

### When a link goes down

A link is up only while its handshake is known to hold. Light (carrier) shows neither a failure in one direction nor a circuit that has been
switched to another place, so the ends also exchange keep-alives, every 100 ms unless `KeepAlive` sets another time of up to 2.5 s. Each holds a random
nonce and echoes the other end's, and is numbered, so that a late one is ignored. If the two ends' times differ, the longer holds.

A link-down that waits for a home is dropped only if the same link has come up again meanwhile. The gate shuts without waiting for any controller.

A restart brings a new nonce, and so a new handshake. That needs a [boot](../docs/design/switches.md#restarts-and-stolen-keys), which needs a quorum. Until then the two ends
keep the link with *greetings*: each signs the two nonces and its port. An end that knows its neighbour's
key takes no other. So an orderly restart drops no link, even with no controller in reach. A greeting keeps a link, and cannot make one.

## Details at 0dd39ee7

### The timers

| Event | The link is reported down, and its gate shuts |
|---|---|
| The carrier goes | at once |
| Keep-alives stop, either way, as when an agent crashes | after four are missed |
| Another switch answers | when four of the neighbour's are missed. On a LAN, the planned neighbour is heard before any other. |
| The neighbour's agent stops in good order | after 10 s, unless it is back |
| An agent starts, and its old neighbour does not answer | after 10 s |

An agent that stops in good order says so for 300 ms, in case frames are lost. While Open vSwitch lists flows or commits a bundle, both ends wait at least 5 µs for each of its flows, plus four times the last flush, up to 2 s.
