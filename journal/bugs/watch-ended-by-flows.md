# watch-ended-by-flows

**Found by** the tester of the clients (a model).

**How it showed.** The reboot of a switch with 400,000 flows ended a watch that had kept up and had asked for no flows.

**Cause.** One feed served all watchers, flows counted against its limit, and it was trimmed before anyone was woken.

**Fix.** Watchers without flows have a feed without flows. In either feed, a version that would take over half of it is lent its room for 5 s.

**Test.** `TestAHugeVersionEndsNoWatchThatKeepsUpOrWantsNoFlows` in internal/query/follow.

**Cost.** The two feeds share their differences, but the one without flows reaches further back, so a mirror may keep up to 128 MiB more by the feed's
own estimate. That was not measured. Two huge versions in a row still ended a watch of flows that had not taken the first. Each is now lent its own room, as
`TestHugeVersionsInARowEndNoWatchOfFlows` shows, so a feed may hold all the huge versions of 5 s.

**What did not work.** Sparing only the newest version does not work: the next one comes 5 ms later.
