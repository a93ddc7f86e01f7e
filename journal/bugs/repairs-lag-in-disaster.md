# repairs-lag-in-disaster

**Open.** Found by the lead engineer (a model), in the first whole national drills with services on one 32-core machine.

**How it shows.** The hurricane, with two crashes at each burst, hits over 150,000 paths where no bypass helps. `restored_ms` had a p99 of 47 s, and now has one of about 8, against a target of 1.

**Cause.** The repairs need about 550,000 rules. A round sets up to 12,000 for new ways, and takes 300 to 700 ms in that storm, mostly on one core. Each step is derived two or three times before its report is in.

**Tried, in 9fef2fc5.** Rare rounds got twice the repairs, and congestion went by slow commits. One drill gave 46 s, and a commit p99 of 700 ms against 507. The rules that reboots wasted were still there.

[Rounds in a disaster](../rounds-in-a-disaster.md) has the counts, what was fixed, and what might close the gap.

**Test.** `TestARareRoundRepairsForThoseThatWereSkipped` in internal/controller/forwarding counts the services that wait for a later round.

**With source routes.** One backup mends any number of services, as `TestOneBackupMendsAnyNumberOfServices` shows. Still open where no backup helps: a rare round repairs 4,096, and the test is now in internal/controller/paths. The national drill has not been played for this entry.

**Since.** A round's bound grows with the ticks that it stands for, up to 8,192, and that test passes. `TestOneRoundRepairsTenThousandServices` is expected to fail. [The national drills](../repairs-at-national-size.md) went from 8.5 s to 1.3 s at p99, and still miss the target.
