# recovery-version-not-archived

**Found by** the tester of the fixes to recoveries (a model), on real controllers: `diff` failed for that version, though `history` showed no gap.

**How it showed.** A recovery makes one version of its own, which changes the list of controllers. An archiving mirror that had followed the recovery with no gap was restarted, and then
refused a read of that version: "the archive does not hold the version". The versions on both sides of it could be read. It showed again in each of six recoveries of real controllers.

**Cause.** That version has no block and no certificate, since the operators' order is its proof. The archive served a view with no block only if it had a certificate. It also saved the view only when a block followed,
and if it held a block of that number which the recovery had given up, it stopped at that one.

**Fix.** The archive saves the view when the mirror crosses the recovery; see [history-gap-at-recovery](history-gap-at-recovery.md). `versions.Of` gives such a version the order as its proof, for the archive and for the
mirror's recent versions alike. The archive now knows which blocks were given up, and looks further for that number. So does its cache of rebuilt versions, which could otherwise have hidden the new version behind the old.

**Test.** `TestARecoverysOwnVersionCanBeReadFromTheArchive` in internal/mirror. `TestARecoveryThatLosesVersionsEndsTheWatch` had expected an error for a number that the recovery used again. It now
reads every such number, and demands that none shows the lost work.

**Cost.** The mirror follows nothing while it writes that view.
