# in-force-ignores-applications

**Found by** a tester (a model), in the [trial of routes and rounds](../rounds-trial.md), before any release had it.

**How it showed.** `plan apply` said of new policies: "It is in force: none of the services that it binds (2146) goes round its waypoint." Just afterwards `service status` counted 1,704 in breach. They stopped within 2.5 s, but the message would have been the same had they never stopped.

**Cause.** The command counted applications' services, but its judge knew only the plan's. It found no packet for the others, and skipped them as it does one that longer prefixes cover. The command's own test replaces that part with a fake.

**Fix.** The judge is given all of the applications' services. The bound ones alone would not do, since another may take a bound one's first addresses.

**Test.** `TestBypassingFollowsAnApplicationsService` in internal/cli/read.
