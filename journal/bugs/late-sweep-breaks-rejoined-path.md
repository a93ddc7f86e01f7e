# late-sweep-breaks-rejoined-path

**Found by** a tester of packets (a model).

**How it showed.** On new seeds `TestNoLateSweepBreaksARejoinedPath` failed 4 times in 96. After reboots, a delayed removal of old rules broke a working path. A change of rules also broke one path in a national hurricane with crashes, at seed 152.

**Cause.** The suspect was the rejoining of paths, and that was wrong. A log of every step of three seeds showed an ordinary repair each time. It dated a lost rule by the newest statement of the link before it, on the guess that a boot brings links up again. A change of cost is a statement too. So the break seemed older than a sweep that was still on its way, and the repair reused a rule that the sweep then took.

**Fix.** A lost rule is dated by the flow that an agent installs first in an empty table. Seed 700186 then showed a second way: a repair's new rule took the label of a lost one, and a rejoin followed it as if it were the old path. No new rule takes such a place now. One guess is left: if a single rule is deleted long after a boot, and its path has not changed since, the break is dated at the path's newest rule.

**Test.** `TestNoLateSweepBreaksARejoinedPath` in internal/controller/forwarding plays the four worlds that failed. The national drill was not run again.
