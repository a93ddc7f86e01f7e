# recreated-port-stays-deaf

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** An interface left the namespace and came back while events were being lost. Its link stayed down.

**Cause.** The agent kept a socket if name and index agreed, but Linux had unbound it.

**Fix.** After lost events it binds every socket again.

**Test.** The case `routers/recreated-port-stays-deaf`, and `TestAListingLeavesASocketWhereverLinkFramesComeIn`.
