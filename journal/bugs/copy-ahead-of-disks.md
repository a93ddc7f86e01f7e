# copy-ahead-of-disks

**Found by** a tester of the core (a model).

**How it showed.** All seven controllers lost power under load, some with slow disks, and three or four returned. In 2 of 10 such cuts a local copy had given a fresh answer
at a version that none of them showed: 15,275 against 15,271, for example. Receipts and the controllers' own fresh answers were always held. With two controllers down, a third
whose writes take 100 ms, and a plain kill of the rest, a mirror does the same in about one try of four. With quick disks and no load it did not in ten tries.

[docs/guarantees.md](../../docs/guarantees.md#after-a-crash) says that any three which return show a fresh answer's version. Nothing is lost: the version is back with the fifth controller.
By the code, a client that has such a copy also cannot read from the controllers until then, because it never goes back behind its copy.

**Cause.** `publish` in `internal/controller/publish.go` adds each commit to the feed at once, and to the readers' ring only once it is backed. The stream of blocks is woken by the ring,
but sends all that the feed has, and so does a catch-up's run. The follower then calls that later version fresh on the leases of an earlier one.
The fix for [last-version-missing-after-crash](last-version-missing-after-crash.md) did not cover this way out of a controller.

**Fix.** The feed gets a commit only once readers have been shown that version or a later one (`internal/controller/unfed.go`).

**Not taken.** Feeding it the shown commits is one word shorter, but those leap at a start and behind a slow disk, and an archive needs every block.
A follower could also hold each version back until f+1 controllers have shown it. That alone would stop a liar from feeding it early, but every read of a mirror would then be a poll, 50 ms, older.
So a follower's version is as safe as a receipt is, which is when it came from an honest controller. It is certified in either case.

**Cost.** A follower that is not streaming gets a block one sync later. The stream was already woken only by a shown version.

**Test.** `TestFollowersAreFedNoVersionThatReadersAreNotShown` in internal/controller.

**Checked** by its finder. With one disk 40 ms slow it showed in 6 of 22 rounds before the fix, and in none of 44 after. With a disk of 100 ms it still showed in 8 of about 110. That controller flapped between stale and fresh,
and a stale one shows all that its own disk has, so this is probably the exception that the manual states. That was not proved.

**Tried again** by the tester of the last fixes (a model). A real archiving mirror had no gap and made no leap through five slow disks, two hung ones, three kills of all with slow disks, a replacement while it was frozen, and a recovery with a loss.

**The rest, proved and fixed** (a model). The simulator's oracle now demands that what is fresh is backed. With late word from the peers' disks, a controller passed for fresh at version 695 with 617 backed:
it had shown its whole disk when about to turn stale, and older versions then renewed its freshness. It now shows unbacked versions only once it is stale, and is fresh again only when those are backed. Meanwhile it
shows no more of them, or a disk that is quicker than the quorum's would keep it stale for ever.

A follower holds each version until f+1 controllers have called it fresh. By polls alone that would add up to 50 ms, so the three nearest stream the numbers. It also lets a version go after a promise:
whoever is fresh by then has it backed, and otherwise stale readers are owed it. The same rule of age would have served controllers, with no state at all, but their first stale answers would then have lacked the last version.

**Cost.** Three small streams for each follower, and the trip from the third nearest controller. Neither was measured on separate machines. A stale follower shows its last version up to 500 ms later.

**Left.** A `Client` without a copy reads at the third highest version that is claimed, and stale controllers count among those.

**Tests.** `TestAControllerThatIsBarelyFreshShowsOnlyWhatIsBacked` in lab/sim, and `TestAVersionWaitsForTheWordOfThreeOrForAPromise` in internal/query/follow.
