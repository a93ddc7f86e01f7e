# A change of controllers stopped all writes

**Found by.** The tester of changes of members (a model).

**How it showed.** With two of seven down, a working controller was moved to a mistyped address. Four voters were left, too few to take the change back.

**Cause.** `apply` never asked who votes.

**Fix.** Before each sending of a new roster it counts the controllers that `status` would call well, and that stay at their addresses. Without `--force` they must make the new quorum. It asks for five seconds before it refuses, so that a script of several changes is not refused while the controllers start the new epoch.

**Test.** `TestAChangeThatWouldStopWritesIsRefused` in internal/cli/operate, and `TestAChangeOfControllersMustLeaveAQuorumVoting` in internal/cli/change.

**Cost.** A round of status calls. Who votes is the controllers' own word and their peers', so a liar can make `--force` necessary, or vote until the change and then stop. The cluster cannot check this, as liveness is no part of the view.
