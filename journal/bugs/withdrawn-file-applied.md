# withdrawn-file-applied

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** An operator signed a withdrawal into a change's file, offline. `check` did not show it, and `apply` committed the change from that file.

**Cause.** Only `plan withdraw` read the field, and `Proposal.Merge` dropped that of a second copy.

**Fix.** A file's withdrawal is verified as it is read, and survives a merge. `check` shows it, and `sign` and `Apply` refuse the change. `Apply` looks at the plan first, so a change that was withdrawn too late is still reported as certified.

**Test.** `TestNoCommandPassesOverAWithdrawalInAFile`, and the case.
