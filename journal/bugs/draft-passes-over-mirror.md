# draft-passes-over-mirror

**Found by** a tester (a model), on real controllers.

**How it showed.** Four survivors came back on snapshots from before a firewall policy. A mirror on the desk's machine had it. A recovery that accepted no loss went on without the policy.

**Cause.** A draft asked only the survivors, and read only the archives that it was given.

**Fix.** It also asks the mirror, any other that is named, and every controller that gave no evidence, for the newest certificate. A later one makes it refuse, and the archive's folder then carries the version over. A mirror can only show what a quorum has signed, so it misleads nobody.

**Test.** `TestADraftAsksTheMirror`, and the case of this name.
