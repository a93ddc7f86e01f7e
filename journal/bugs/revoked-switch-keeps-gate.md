# revoked-switch-keeps-gate

**Found by** the model that wrote [link-tokens](../link-tokens.md), as a limit of that design. Another model then reproduced it.

**How it showed.** Ten seconds after its revocation, a switch's forged frame reached its neighbour's host past the firewall. That neighbour's agent was dead.

**Cause.** Only a bridge's own agent shuts its gates.

**Open.** Only thought through: a flow by which a live neighbour's frame shuts one of a dead agent's gates. It needs a new kind of decision, a new frame, and `learn` flows for each gate. It would also let any neighbour, the revoked one included, shut that bridge's other gates.

**Test.** `lab/cases/ovs/revoked-switch-keeps-gate`.
