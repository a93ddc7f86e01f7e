# old-disks-before-epoch

**Found by** the model testers who drew up the list of bugs of 13b75d06.

**How it showed.** All seven came back on snapshots from before a change of operators. Switches, a mirror and the desk held newer certificates, yet a linearizable read lacked a saved drain.

**Cause.** A certificate of a later epoch cannot be verified whole, so it was dropped.

**Fix.** The votes of present members in it are verified one by one. A controller's own shows that its disk is old, and any three show that its epoch is over. Switches are also asked for the changes. See [meetings](../meetings.md).

**Test.** `TestItsOwnVoteInALaterEpochShowsThatADiskIsOld`, `TestVotesInALaterEpochStopTheOldOneUnlessLiarsCouldHaveCastThem` and `TestASwitchsChangesShowAForkToControllersThatHaveForgottenThem` in internal/replica; `lab/cases/core/old-disks-before-epoch`.
