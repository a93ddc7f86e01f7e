# recovery-drops-plan-changes

**Found by** reading; the manual admitted it.

**How it showed.** A recovery from a backup lost every later policy, revocation and conviction, so a stolen key worked again. An archiving mirror might hold them all, certified, and stepped back. Nothing said which changes were lost.

**Cause.** `recover draft` read only backups and sealed folders.

**Fix.** It takes an archive's folder as evidence, and so goes on from the archive's newest version. The desk keeps a receipt of each change that it applies. `draft`, `show` and `sign` list those that the order would lose, and `draft` wants `--accept-loss` for them.

**Not done.** A lost change cannot simply be applied again: it follows a plan that the recovery has left, and has expired. The operators draft it anew from the list. A conviction has no receipt, so only an archive saves it.
`draft` does not ask a mirror over the network, so the archive's folder must be on the desk, or the draft made on the mirror's machine.

**Tests.** `TestAnArchiveBringsWhatTheDisksLack` and `TestADesksReceiptExposesSurvivorsOnOldDisks`.
