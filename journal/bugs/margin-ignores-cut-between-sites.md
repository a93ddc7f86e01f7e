# margin-ignores-cut-between-sites

**Found by** the tester of the operator's tools (a model), on seven real controllers with routing rules between them.

**How it showed.** With dc2 cut from dc3, and both in reach of dc1, `cairnctl status` said "7 of 7" and "2 more may fail". Stopping one
controller of dc1, as the maintenance steps then allow, stopped writes. With only c1 cut from c4 it said "1 more may fail" before the stop
that ended writes, and the median of `cairn_spare_controllers` was too high as well.

**Cause.** `health.Sum` counts a member as well unless more than f others miss its votes, and here each is missed by exactly f. The members
of a quorum must all hear each other, so the margin depends on who hears whom.

**Open.** `TestTheMarginAllowsForACutBetweenSites` shows it.
