# restart-ignores-constraints

**Found by** the model testers who drew up the list of bugs.

**How it showed.** After `ovs-vswitchd` of the first switch restarted, the restored rule sent packets over a link that the service must avoid.

**Cause.** A rejoin guesses the lost rule, and took the cheapest link to the next switch. It never read the constraints.

**Fix.** It takes only a link that the service may use, and the whole joined path is judged before any rule is sent. One of a pair is rejoined only beside its partner's whole path. See [lawful-paths](../lawful-paths.md).

**Test.** `TestARestartGivesBackNoRuleThatBreaksAConstraint` in internal/controller/forwarding, and the case of this name.
