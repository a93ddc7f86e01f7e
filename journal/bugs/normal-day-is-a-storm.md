# normal-day-is-a-storm

**Found by** a model, as a tester who wrote none of the code, on real programs: `lab/cases/placement/normal-day-is-a-storm`.

**How it showed.** At 800 updates a second, waiting services never started, 8G stayed on a link of 1G, and paths never followed costs.

**Cause.** All that waited for a calm, of at most 512 ports in 3 s. A normal day has about three times as many.

**Fix.** The weather only sizes the allowance. See [pace without a calm](../pace-without-a-calm.md).

**Tests.** `TestRoomIsGivenOutAndTakenBackWhateverTheLoad`, `TestANormalDayLeavesNoServiceOnABackupAndStopsNoMove` and `TestAStormSlowsMoves`.

**Cost.** On the preset `normal` with 40,000 services, 40 s of rounds take 3.2 s of CPU against 1.7, and cause 1,941 reports against 725.
