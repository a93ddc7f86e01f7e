# A link stayed shut after its quarantine

**Found by** a model, with seed 7030 of `TestLinesKeepAllPromisesAndOnePath`.

**How it showed.** Both ends of a sound link had shut it, the doubt had ended, and neither opened it. Services took dearer routes for good.

**Class.** a lasting loss of a link.

**Cause.** An end keeps the link shut while a path goes round it on a backup and the other end is still shut, since opening would lose that path's packets. Working paths soon move away. Broken ones stay where they are, and held both ends.

**Fix.** Only a path that delivers holds the link shut.

**Test.** `TestALinkThatBothEndsHaveShutOpensThoughBrokenPathsGoRoundIt`.
