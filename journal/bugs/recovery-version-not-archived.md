# recovery-version-not-archived

**Found by** the tester of the fixes to recoveries (a model), on real controllers: `diff` failed for that version, though `history` showed no gap.

**How it showed.** A recovery makes one version of its own, which changes the list of controllers. An archiving mirror that had followed the recovery with no gap was restarted, and then
refused a read of that version: "the archive does not hold the version". The versions on both sides of it could be read. The test below shows this with a real mirror and stand-ins for the controllers.

**Cause,** from reading. That version has no block and no certificate, since the operators' order is its proof. `Archive.savedView` serves a view with no block only if it has a certificate.

**Open. No fix was tried.** The archive would have to offer the order as the proof, as the controllers have done since [no-read-at-recovered-version](no-read-at-recovered-version.md).
Meanwhile read the next version.

**Test.** `TestARecoverysOwnVersionCanBeReadFromTheArchive` in internal/mirror is marked as expected to fail.
