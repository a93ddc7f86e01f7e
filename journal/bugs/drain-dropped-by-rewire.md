# A rewiring dropped a certified drain

**Found by.** The tester of the plan and its tools (a model).

**How it showed.** `plan apply` passed its checks and waited out a loss of quorum. A drain of the link got in first, and the rewiring then put the port to use. Neither command said so.

**Cause.** Only `cairnctl` checked, once. The cluster stores a link's drain at one end, and drops it when that end is left empty.

**Fix.** `Plan.Admit` keeps out of new blocks an operators' change that puts a drained port to use early, unless the change names that drain. The homes drop it, and the API and `apply` give the reason. `Plan.CutShort` is the one definition, for the cluster, the draft and the drain's own guard. See [admitting-changes.md](../admitting-changes.md). The client's check had also counted a drain of the whole switch as a stand-in for the link's, although anyone may end that; it no longer does.

**Test.** `TestANewBlockTakesNoRewiringThatEndsAnUnseenDrain` in internal/replica/derive, which also puts both changes into one block, and `TestAChangeThatNoBlockWouldTakeIsNotSent` in internal/replica/home.

**Cost.** `apply --force` can no longer end an unseen drain. The drain must be ended first, or the change drafted again.

**Tried and weighed.** I first thought of a rule with no clock, which would fit `VerifyChange`. But a drain that has run out stays listed, and would have blocked a change with no command to clear it.
