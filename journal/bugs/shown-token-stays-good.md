# shown-token-stays-good

**Found by** the model that wrote [link-tokens](../link-tokens.md), as a limit of that design. Another model then reproduced it.

**How it showed.** A token from before an agent's restart still admitted a forged frame after it.

**Cause.** The agent takes up the old gate if the link's carrier has not dropped, though it cannot know who was on the circuit meanwhile.

**Open.**

**Test.** `lab/cases/ovs/shown-token-stays-good`.
