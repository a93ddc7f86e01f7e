# unreached-taken-for-lost-quorum

**Found by** the second tester of the clients and the console (a model).

**How it showed.** On seven real controllers, dc1 and dc2 were cut from each other, and both still reached dc3. The five of dc1 and dc3 went on committing, and a drain was certified. A mirror in dc2
reached four controllers, of which two were fresh. For as long as the cut lasted, in 4 cuts of 4:

- the console's banner and `/readyz` said "too few controllers are in touch with a quorum", which console.md explains as "the quorum is lost, and writes have stopped";
- the margin said "Too few controllers are well. 2 of 7 are well", while the version in the header kept rising;
- `cairnctl status` in dc2 said "2 of 7 controllers are fresh, voting and unconvicted; writes need 5: TOO FEW", under a version that was 26 to 53 ms old.

From dc3 all three were right. With dc2 cut from both other sites the console rightly said "Margin not known", but `status` said "0 of 7" and "TOO FEW" while five were at work.
An operator who believes that may begin a recovery of a cluster that works.

**Cause.** A controller that the reader does not reach is counted as unwell. `whyStale` and `Known` in internal/mirror/console, and `whyStale` in internal/query/follow, take more than f answers as enough to judge
the whole cluster. `status` has no "not known" at all. But one honest controller that is fresh, or a certificate that is new, shows that a quorum works. So the fixes of [console-blames-mirror](console-blames-mirror.md) and
[console-unknown-shown-as-zero](console-unknown-shown-as-zero.md) hold only when at most f controllers answer, or the rest are really down.

**Also seen.** In 2 of 2 such cuts with reports flowing, the controllers of dc2 were `stalled` with the reason "its disk or its processor is too slow to vote in time". Neither was: they were cut from the leader.
That text was the default in `attend`, in internal/controller.

**Fix** (the same model). One rule, `health.Known`: the verdict stands only if the controllers out of reach could not change it. Otherwise the console says that the margin is not known and how many do not answer, and
`status` says `NOT KNOWN from here`. A follower, which has no statuses, says that the quorum is lost only when so many have answered "stale" that the rest are no quorum. The reason for a late vote now names the cut too.

**Cost.** With five or more really down, `status` says "not known", as it cannot tell that from a cut. Right after three fail, the four that are left still call themselves fresh, so the banner may for a moment
say only that three do not answer. Two rows of `TestTheMirrorIsBlamedOnlyIfTheControllersAreAhead` and one line of `TestStaleAnswersArePrinted` expected a lost quorum from four fresh controllers, and were changed.
Rows in which enough are stale were added.

**Considered.** Taking a new certificate as proof that the quorum works needs the reader's clock, and gives no margin. `CairnNoQuorum` was left alone: by its rule, a Prometheus in such a site pages too.
But to it, three that are dead and two liars look the same, and liars must not hide that page.

**Test.** `TestAReaderThatReachesFourDoesNotSayThatTheQuorumIsLost` in internal/mirror.

**Tried again** by the tester of the last fixes (a model). With two, three and five real controllers cut from a reader, and with one cut and two or three dead, `status`, `/readyz` and the console's state called the quorum lost only when it was. I also read the three changed expectations: they are as strict, since four fresh controllers do not show a lost quorum, and the new rows with stale ones still demand that verdict.

**The alert** (a model). Three that are dead and two liars do look like a cut-off site, so a page must go out. What was wrong was its text. `CairnNoQuorum` now needs so many stale answers that the rest are no quorum. Otherwise
`CairnQuorumOutOfReach` pages, and says to ask from another site before any recovery. Together they fire exactly when the old alert did.
