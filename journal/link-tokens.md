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
