# linux-bridge-never-links

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** A router routed on a Linux bridge, and that link never came up.

**Cause.** Linux leaves link frames on the member that they came in by, and the agent listened only on the bridge.

**Fix.** It listens on the members too, under the bridge's name.

**Test.** The case `routers/linux-bridge-never-links`, and `TestAListingLeavesASocketWhereverLinkFramesComeIn`.
