# restart-opens-wider-prefix

**Found by** a model tester of the agents and bridges.

**How it showed.** In the seeded trial, with seed 2, 2,899 frames of one portless service left by a wider one's port in the 30 s after their first switch restarted. The quorum was lost twice in that time.
The case restarts `ovs-vswitchd` for a minute, while drains move the paths. Of 30,000 packets, 3,323, 2,580 and 1,366 left by the wider service's port and met no firewall, in 3 of 3 runs. With no restarts, none did in 1 control. With restarts and no drains it showed in 1 of 4 runs. A variant that dumped the table between its seven restarts showed nothing.

**Promise.** After a restart, "no wider prefix's rule returns before a narrower one's" (`docs/reference/paths.md`). No packet misses its firewall (P108), and each leaves by its own service's port or not at all (P129).

**Class.** packet. It takes one ordinary fault, and a race.

**Cause.** This was read in the code, and not traced. `Machine.Admit` in `internal/switches/reporter` checks each step against the agent's copy of the table. `TakesRules` asks only whether some listing was ever taken, so until the new one is in, that copy is the table from before the restart. A step that was to replace the wider rule passes the check, and adds it to the empty table. Such a step has no drops for narrower prefixes with it, and `Admit` would skip them as present. With 30,000 more flows, which slow the comparison, 8,636 of 25,000 packets leaked.

**The first fix.** The driver [remembered the first rules that its bridge lacked](../missing-first-rules.md), each for a time. The case still leaked in 2 of 6 runs. A build with a trace showed why, in just those two: the narrower rule's entry had run out, once by 8.7 s.
A decision that set a rule again gave it an entry of 3 s. The bridge tells of no change for an equal flow, so that entry stayed, and kept the loss from getting its minute.

**Fix.** A [ledger](../ledger.md) with no timer.

**Test.** The case `ovs/restart-opens-wider-prefix`, right in 9 of 9 runs, and `TestAWiderRuleReturnsOnlyWithDropsForThoseThatWereLostWithIt`.
That test used to wait for the lost rule to be absent. It now waits for its drop, and gives a tenant its admission. The lead (a model) was the second reader.
