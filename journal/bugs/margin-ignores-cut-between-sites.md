# margin-ignores-cut-between-sites

**Found by** the tester of the operator's tools (a model), on seven real controllers with routing rules between them.

**How it showed.** With dc2 cut from dc3, and both in reach of dc1, `cairnctl status` said "7 of 7" and "2 more may fail". Stopping one
controller of dc1, as the maintenance steps then allow, stopped writes. With only c1 cut from c4 it said "1 more may fail" before the stop
that ended writes, and the median of `cairn_spare_controllers` was too high as well.

**Cause.** `health.Sum` counts a member as well unless more than f others miss its votes, and here each is missed by exactly f. The members
of a quorum must all hear each other, so the margin depends on who hears whom.

**Fix.** The margin starts from the largest group of well controllers that all get each other's votes, and a site is fatal if no quorum of that
kind is left without it. `status` names the pairs that are out of touch. One failure takes at most one from that group, so the margin is never too
high. It can be too low, where several largest groups share no member. The exact margin needs a search over sets of failures too, which liars
could make slow with 31 members.

**Cost.** One controller's word can now lower the margin by one. It could always do that by saying that it does not vote. The test that it takes
f+1 witnesses to discount a controller now asserts that of the phase `stalled`, and that the witnesses together cost one.

**What the page cannot do.** `CairnNoSpareController` still takes the median of each controller's own count, which is right for the cut between
sites and too high for one cut pair. Two liars can claim such a cut, so a page on their word would break the promise that liars raise none.
The ticket `CairnControllerCutOff` names each controller that hears fewer peers than most do.

**Tests.** `TestTheMarginAllowsForACutBetweenSites`, and `TestTheLargestSetInTouchIsFoundWhateverIsCut` against a search of all subsets.

**The page can do it after all** (a model). Two liars who claim a cut could as well stop voting, so a page on their word is true. The rule takes the margin of those who hear the most, as more than f say, and subtracts
one for every two fresh controllers that hear fewer. One liar changes nothing. A controller that is cut from three peers is stale, and is not counted twice. It needs no new metric, and no names that a liar could borrow.
The alerts' test has a cut pair beside a dead controller, and two cut pairs.
