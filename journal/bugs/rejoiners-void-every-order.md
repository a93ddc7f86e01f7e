# rejoiners-void-every-order

**Found by** a tester of the promises (a model), on seven real controllers with no liar.

**How it showed.** dc1 came back on old disks, noticed that, and waited to rejoin. That needs a recovery. `recover draft` said that nothing was lost, the operators signed, and `recover apply` failed:
"this controller has voted or lost its memory since it gave its evidence". Any new order would have failed alike, unless the operators thought of stopping dc1.

**Cause.** Controllers that do not vote could still complain. So terms ended at about 20 a second, though no quorum could begin the next, and each made the survivors sign and sync a handover.
An order rests on each survivor's vote counter, which handovers move. The tests of recoveries had all killed the lost controllers.

**Fix** (a model). A controller that has lost its memory complains only of its own term, which it resigns. Whenever a term could begin without it, five others can end the last. The terms then stop at the first leader that has its memory.

**Not taken.** A seal that ignores handovers would also cover five complainers of which one lies. That needs a second counter on the disk and in the order, and those five could as well commit.

**Test.** `TestControllersThatCannotRejoinLeaveTheSurvivorsEvidenceGood` in lab/sim. The real programs then recovered with the policy.
`TestAnOutageLeavesTheDeadlineAsItWas` needed those terms, and now sends the complaints itself. It still fails without `quorumVotes`.
