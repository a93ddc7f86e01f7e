# The preview skipped a changed service

**Found by.** The tester of the plan and its tools (a model).

**How it showed.** A service moved to a switch with no link, and the preview said "no route changes".

**Cause.** Only services that were equal in both plans were compared.

**Fix.** Every service of the later plan is compared, from its old ends to its new ones. A new one with no route counts as lost. A change of services alone had also been judged as if every link were up, and not again by `apply`; it now bears on routes like any other.

**Test.** `TestThePreviewFollowsAChangedService`, in internal/cli/operate.

**Cost.** A draft of services alone reads the network.
