# Gates that go by a token

A gate admitted every labelled frame from its port. It was safe only while an agent watched the cable, so it had a lease, and the lease had to outlast a restart. That left 15 to 36 s in which a host on a moved cable
got labels in: 20 of 20 packets missed the firewall. The journal said that a bridge cannot tell a restart from a moved cable. It need not, if the frames themselves show who sent them.

## The design

Each end picks 46 random bits, and its gate admits only that source address. The neighbour's rules look the token up by their output port, in table 253, so a new token changes one flow and no rule.
The gate overwrites it, so no host, filter or appliance behind the gate sees one. A host that takes the neighbour's place hears the other direction's token, which this gate does not admit.

| Question | Options | Why |
|---|---|---|
| Who chooses? | Both derive it in the handshake; **the receiver** | A derived token changes with each restart's nonce, and then needs a make-before-break exchange to lose no packet. A receiver's token stays as long as its gate, and the ends need not agree on anything. |
| How is it told? | In the handshake; **sealed in every keep-alive** | A handshake needs a quorum, and its two ends finish at different times. A keep-alive is repeated anyway, so nothing is acknowledged. In clear, it would go to whoever is on the cable next. |
| How does a restart know its neighbour? | The greeter's word, as before; a MAC under the tokens; a file; **the neighbour's key in a `note` on the gate** | A listener has one token, and could search 46 bits for the other offline. A file could outlive the flows, or be older than they are. The note comes and goes with the gate. |
| Who gets a token? | Any greeter, with the gate opened only for the right one; **only the planned neighbour** | Both gates then open within a round trip of each other. Otherwise one end could report its gate, and get traffic, before the other stamps. |
| Does silence shut a live agent's gate? | No; **yes, as before** | A circuit can be switched with no loss of carrier. An end that went on sending would show the dead neighbour's token to whoever is there. So a killed agent's links still go down. Keeping them needs a check that the bridge makes itself. |

None of the other options was built. The gate no longer rests on the bond, so it has one rule, `vouch`. The leases, last leases, the tripwire, inherited and unproved gates, the check of a greeter after the fact, and `unfenced` all went.
`TestRandomCabling` lost its one exception, that of two crossed switches with no quorum.

## A token that was shown

A live agent stops stamping when the carrier goes or the keep-alives stop, and its neighbour picks a new token. With both agents down nobody does, and the first version took up the old tokens at the next start. A host that had listened then could
use what it heard at any later death of one agent. The note now also has the port's `link_resets`, and a gate whose count has moved is not taken up. Its neighbour's key is, so it opens again with no quorum.

Renewing the neighbour's token whenever ours changes was thought through and dropped: with keep-alives in flight the two ends would renew in turns for ever.

## What is left

- A tap on a working link, a port mirror, or a host at each end in turn while both agents are down, learns a token that works. The tap could also pass keep-alives on and add frames before this change.
- A circuit that is switched to a listener and back, with no loss of carrier, while both agents are down or within one orderly restart, leaves its tokens in use.
- A dead agent's gate used to lapse. It now stays open to a neighbour that is revoked meanwhile, and a path on which every agent is dead goes on past a new policy. `audit` shows both, and [an alert pages](bugs/unheard-plan-pages-nobody.md).
- A guess is one packet. At 10 million a second the mean wait is 40 days, by arithmetic, and each new source address also misses the bridge's cache.
- A driver that is only a `Fencer` sends no tokens, so it no longer exchanges labels with Open vSwitch.

## The upgrade

The released gates have no token, so a new agent removes them in its first bundle, and leaves the fence. The released rules do not look up a stamp. They are reported as text, so the controllers replace them as they would any that was tampered with.
Keeping the old gates until the neighbour is upgraded would have lost fewer packets, and kept the bug and the leases' code for it.

## As built

These are the details and figures of the design as it stood at 47547c68.

### Gates

Switches that [fence](../docs/design/forwarding.md#gates) always greet each other. Their greetings also say how they fence, and carry X25519 shares, which give a key for each direction. If the greeter is the plan's neighbour, an end
picks a random token, and sends it in each keep-alive under AES-GCM. A gate is open for as long as such keep-alives come, or the driver calls `Agent.Echoed` for the far switch's own [echoes](../docs/design/forwarding.md#gates). An agent that cannot read the plan takes only the key for which the gate was last open.

### The fence

A label can say that its packet has passed the firewall, so a bridge must not take one from a host. The fence drops every frame
that bears a service's label, in a bypass or not, from every port, including ports that are added later. The agent installs no rule, and sends its
neighbours no frame, while the fence is not in place. It opens a *gate* at a port only while all of these hold:

- The plan gives the port a link, to a switch that is not revoked.
- That switch and port have [proved themselves](../docs/design/forwarding.md#gates) over the cable, and their keep-alives or echoes go on.
- That switch fences in the same way. One whose agent only reports does not, so no service crosses it.

The gate shuts when one of them turns false, with or without a quorum. Each controller that the agent is connected to sends it proof of a plan change that concerns its switch, once the change is certified. So one
honest one is enough. A change that rewires thousands of switches takes [a second or more](../docs/reference/limits.md#switches) to reach them all.

A gate admits only frames whose source address is its *token*, 46 random bits that only that neighbour is told. Each direction has its own, and a new one after each failure of the link. The gate overwrites the token, and the agent
keeps it out of the view. So a gate needs no timeout: under a dead agent it goes on admitting the neighbour, and nobody who takes the neighbour's place. A host there hears only the other direction's token.

The gate's flow also notes the neighbour's key. An agent that starts keeps each gate whose port has not lost its carrier meanwhile, and gives that key 10 s to answer. It needs no controller for that.

- Whoever can read a working link, by a tap or a port mirror, or the bridge's flows, knows its tokens. So does a host that is plugged into each end in turn while both agents are down. Cairn does not encrypt links; MACsec does.
- A bridge whose agent is down hears of no change of the plan, so its gate stays open to a neighbour that is revoked meanwhile. The controllers then shut all gates to that bridge, as they do if one of its links leaves the plan. That stops its services. `CairnPlanNotInForce` pages, and `cairnctl audit` names the gate, and any bridge that has rules but no fence.

A frame of any other type is dropped too if its destination address has a label's mark, since a flow of yours might push the rest of a service's label on it. No standard protocol uses such addresses.
