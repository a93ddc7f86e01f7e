# pair-lays-chain-without-room

**Found by** a model that reviewed the tests, with the seeds 101097 and 700218 of `TestPlacementIsTheSameOnEveryControllerAndSettlesWithinTheCapacities`.

**How it showed.** The working half of a pair laid and retired a chain without end. Its link stayed overbooked, and its partner down.

**Cause.** It laid its own path again to free backups, and did not ask whether that had room. The next round did ask, and retired it. Each retirement restarted the 30 s.

**Fix.** `pair.stage` asks `admits`, as `pair.usable` does. The 30 s no longer follow a rule's date.

**Tests.** Both seeds are always played.

**Cost.** The partner gets no backups freed until the overbooking is undone.
