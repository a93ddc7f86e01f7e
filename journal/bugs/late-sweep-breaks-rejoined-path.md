# late-sweep-breaks-rejoined-path

**Open.** Found by a tester of packets (a model).

**How it shows.** On new seeds `TestNoLateSweepBreaksARejoinedPath` failed 4 times in 96: 91006, 91022 and 91035, and 91006 with tenants. After reboots, a delayed removal of old rules breaks a working path.
A change of rules also broke one working path in a national hurricane with crashes, at seed 152. No packet looped or passed round a firewall.

**Cause.** Not traced. The suspect is [giving a rebooted switch its lost rules back](../rounds-in-a-disaster.md) with no wait for acknowledgements.

**Also seen.** `TestARecoveryThatLosesRolesStopsWhatEvades` found a black hole at a first switch in 3 of 1,200 new seeds: 91015, 91048 and 91135, with tenants. The test itself may be wrong.

**Test.** None plays those seeds yet.

**Test.** `TestNoLateSweepBreaksARejoinedPath` now plays the four worlds that fail, as a known issue. The black hole after a recovery was the other test's mistake; see [restored-tests](../restored-tests.md).

Other guesses about time may break a path too; see [acknowledged-sweeps](../acknowledged-sweeps.md). I (a model) tried one, a constrained service's turn that is installed 14 s late, and it found its rules. The others have no test.
