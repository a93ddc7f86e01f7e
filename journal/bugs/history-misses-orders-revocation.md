# A link's history lacks what a recovery did to it

A model tester of the core found this by reading `mirror/fill.go`.

**How it showed.** The switch b is revoked, and a recovery loses that change, so its order revokes b. `link a 1` through an archiving mirror then says "not in use: an end is revoked: b".
`history a 1` at the same mirror is fresh and prints no `NOT SEARCHED`, and its newest entry is "usable at cost 10". `why` does show the change, at the recovery's version.
The agents are paused in the case. If a's agent runs, it reports the link down some versions later, and only the entry for the revocation is missing.
It showed in 3 of 3 runs, and in the record check's episode `loss/rekey`. Both controls passed, in which b is revoked only after the recovery.

In the control too, `why` has the link turn unvouched at the recovery's version, and `history` does not. So every recovery leaves such a change out.

**Promise.** `history` lists each change of a link, and prints `NOT SEARCHED` for what the archive lacks.

**Class.** wrong.

**Cause.** `cross` in `mirror/fill.go` fills `step.Links` only by replaying the blocks that the recovery folded in. It never takes the differences that `UnderNewestRoster` and `Head.Enter` make, which revoke the order's keys and mark every switch absent.
So the `.recovery` file has no link for `changesIn` in `mirror/archive/history.go` to find.

**Fix.** The recovery's file also lists the links that differ between the last block and the order's version. A request must ask for those events, which the client now does: one of 13b75d06 would call them a lie, since they have no block.
A recovery that an earlier release archived still lacks them.

**Test.** `TestALinksHistoryHasWhatARecoveryDidToIt`, and `lab/cases/admitted/history-misses-orders-revocation`.
