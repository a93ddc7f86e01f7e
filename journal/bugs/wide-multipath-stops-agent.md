# wide-multipath-stops-agent

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** A default route had 120 next hops. The agent exited at its next survey, and at each start.

**Cause.** Until a netlink socket has been read, Linux fills less than a page at a time. Any error of a survey was fatal.

**Fix.** The agent reads an acknowledgement first. If a survey still fails, it keeps its links, tries again each second, and meanwhile reports a flow that makes every packet unfollowed.

**Test.** The case `routers/wide-multipath-stops-agent`, and `TestARouteWithVeryManyNextHopsIsReadOrDoubted`.
