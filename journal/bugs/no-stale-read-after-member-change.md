# no-stale-read-after-member-change

**Found by** the tester of the operator's tools (a model), on a real cluster.

**How it showed.** A change of members left too few controllers to commit. After those restarted, every read failed, where a stale answer is promised.

**Cause.** Until an epoch has a block, the stored head is its anchor, which has no certificate and was shown to nobody.

**Fix.** That anchor is the version that ended the epoch before, and the lineage holds its certificate. The replica shows it in that form (`Head.Certified`), after a start and after a catch-up alike. It costs nothing.

**Not covered.** A recovery's anchor has no certificate, and needed [a fix of its own](no-read-at-recovered-version.md). The founding one holds no saved version.

**Test.** `TestAControllerThatRestartsAtAnAnchorShowsTheLastCertifiedVersion`.
