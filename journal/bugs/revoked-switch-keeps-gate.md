# revoked-switch-keeps-gate

**Found by** the model that wrote [link-tokens](../link-tokens.md), as a limit of that design. Another model then reproduced it.

**How it showed.** Ten seconds after its revocation, a switch's forged frame reached its neighbour's host past the firewall. That neighbour's agent was dead.

**Cause.** Only a bridge's own agent shuts its gates.

**Open.**

**Test.** `lab/cases/ovs/revoked-switch-keeps-gate`.
