# shown-token-stays-good

**Found by** the model that wrote [link-tokens](../link-tokens.md), as a limit of that design. Another model then reproduced it.

**How it showed.** A token from before an agent's restart still admitted a forged frame after it.

**Cause.** The agent takes up the old gate if the link's carrier has not dropped, though it cannot know who was on the circuit meanwhile.

**Fix.** Each run gives the gates that it finds new tokens. A second gate admits the old one until four of the neighbour's echoes have borne the new, which an agent of the last release also answers. Changing the token outright would have lost packets at each restart, and a timeout would have cut off a neighbour whose agent is down.

**Cost and limits.** A restart reports eight changes of flows for each link. The old token lasts while the neighbour's agent is down. A [full table](full-table-keeps-shown-token.md) loses some packets.

**Test.** `lab/cases/ovs/shown-token-stays-good`. In agent/ovs, `TestATokenFromBeforeARestartLastsOnlyUntilTheNeighbourHasTheNewOne`.
