# late-turn-meets-late-sweep

**Found by** a model, which ran the forwarding tests on the seeds 700000 to 700999.

**How it showed.** In two worlds, a switch took a sweep seconds late, and so broke a working path.

| Seed | Cause | Fix |
|---|---|---|
| 700147 | A spare rule's switch took an old turn of that rule. The report gave it a new date, so it passed for one that no sweep could take. | A spare rule is swept only once its own switch has acknowledged. |
| 700983 | A boot had removed the first rule of a detour, so its fork did not have to acknowledge. The fork then took its turn, and the path was rejoined to the rest. | A switch beside one that has booted must acknowledge too. |

**Cost.** Each switch that is swept sends up to one more acknowledgement a second. A dead agent beside a switch that has booted keeps its paths' spare rules in place. Neither was timed.

**Tests.** Those seeds of `TestNoStallOfASwitchLosesAPacket` and `TestNoLateSweepBreaksARejoinedPath`.

**The campaign.** `-seed 700000 -seeds 1000` took about 90 core-minutes with `GOGC=1000`, and left out `TestRestartedAndSlowControllersAgreeUnderABacklog` and the package bypass. Four worlds failed: these, and [two of pairs](unreported-turn-joins-pair.md).
Most of it ran before the fixes. After them, five tests of pairs, sweeps and previews passed on 150 or 300 seeds from 710000.
