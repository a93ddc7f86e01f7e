# The seeded trial shows two new symptoms on starved cores

**Found by** a model that was sizing CI's queue, at 3d045a7d. It ran `ovs/seeded-trial` once, with seed 1, on saturated cores. The bridge's code was that of 5be4ffd7.

**How it showed.** Of 1,020,072 frames:

- 197 of a service with no first port left by the operator's uplink at `w`. The first came 7.7 s after a restart of that switch's daemon, 7.0 s after a replug of its trunk, and 4.1 s after two of its ports changed numbers.
- 2 frames of a diverse pair shared the switch `b`, 6.1 s after its table was filled and 1.5 s after its agent was paused.

**Class.** leak.

**Cause.** Not traced. The first looks like `table-0-before-agent` with a slow agent, and the second like `unreported-turn-joins-pair`.

**Gone with its mechanisms.** No tenant's port is in the operator's bridge now, and a pair's paths are reserved before either turns. The old pipeline's cause was never traced.

**Test.** `TestStormLeaksNothing` in lab/ovs/storm plays these faults, judges both symptoms, and fails CI. It showed neither in [over 1,000 rounds](../seeded-trial.md) on overloaded cores.
