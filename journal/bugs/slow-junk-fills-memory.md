# slow-junk-fills-memory

**Found by** the tester of liars (a model).

**How it showed.** Two liars gave c3 batches of junk that is slow to check, and had each lose its place to an empty one, which gave them their room back. c3 grew by 40 MiB a second.

**Cause.** The lane forgot a batch that had lost, but the checker's queue of batches that no cut had named kept it, and had no bound.

**Fix.** Each owner may have two windows in that queue, which is what its lane can hold. Checking ahead only saves time: a batch that finds no room is checked when a cut names it. The bound is for each owner, so a liar cannot take an honest one's room.

**Test.** `TestAnOwnerCanFillOnlyItsOwnShareOfTheQueue` in `derive`. In the tester's script c3 then stayed under 40 MiB of live heap while it took in 992 MiB.

**Cost.** A forgery in a batch that finds no room, and that no cut names, is never seen. It has no effect either.

The junk still costs its sender nothing in that script. That is part of [forgery-not-attributed](forgery-not-attributed.md).
