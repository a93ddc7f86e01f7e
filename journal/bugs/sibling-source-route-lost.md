# sibling-source-route-lost

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** Two IPv6 routes differed only in their sources, and led round the firewall. One was deleted, both left the view, and `audit` ended with 0.

**Cause.** All of a prefix's routes for some sources or types of service shared one entry.

**Fix.** Each range of sources and each type has its own entry and flow.

**Test.** The case `routers/sibling-source-route-lost`, and `TestTheCopyEqualsTheKernelAfterAnyCommands`.
