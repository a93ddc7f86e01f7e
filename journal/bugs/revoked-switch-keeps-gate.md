# revoked-switch-keeps-gate

**Found by** the model that wrote [link-tokens](../link-tokens.md), as a limit of that design. Another model then reproduced it.

**How it showed.** Ten seconds after its revocation, a switch's forged frame reached its neighbour's host past the firewall. That neighbour's agent was dead.

**Cause.** Only a bridge's own agent shuts its gates.

**Open.** Only thought through: a flow by which a live neighbour's frame shuts one of a dead agent's gates. It needs a new kind of decision, a new frame, and `learn` flows for each gate. It would also let any neighbour, the revoked one included, shut that bridge's other gates.

**Narrower with source routes.** The link's token is no longer enough. An egress takes a packet only with its leg's tag, 48 bits under [a seed that no switch is sent](../adjacency-numbers.md#the-seed). So the revoked switch must have carried that very leg, or have had a reader's key.
The rest cannot be closed by a flow that stands: a bridge with no agent learns nothing. A timeout on the gate would shut it, and with it every link of every switch whose agent is dead. Restart that agent, or pull the cable.

**Test.** `lab/cases/ovs/revoked-switch-keeps-gate`, which gives the sender the tag. It also shows that a wrong tag gets nowhere.
