# Pace without a calm

## The problem

A storm with full trunks ended with 43 links overbooked and 22,159 services unprotected, over a minute after all was repaired. A study blamed skipped rounds, whose share of the paced work was lost.

`BenchmarkThaw` reproduces such an end with no more skipping than usual. It has 36,000 switches and 60,000 services on links that are up to 80% full, 60 s of the national storm, a full repair, and then 300 link updates a second.
Those updates alone kept the last release from ever seeing a calm. They restate links and change no cost, so each service has one right answer.

`go test ./internal/controller/paths -run XXX -bench Thaw -benchtime 1x -v -paths.services 60000 -paths.seconds 60 -paths.storm 7 -paths.every 4`. Time is simulated, and these are single runs. CPU time is of one core, on a busy machine.
Before the storm 5,938 services have no full protection. Hold-downs last up to 24 s.

| Rounds decided | Release | Overbooked, 20 s after the repair | Down, on dearer paths, and not fully protected, after 40 s | After 60 s |
|---|---|--:|--:|--:|
| One in 4 | 17bc9f12 | 167 | 6; 10,231; 19,785 | the same |
| One in 4 | Now | 0 | 0; 0; 5,938 | the same |
| One in 32 | 17bc9f12 | 98 | 3; 7,143; 19,625 | 3; 7,143; 18,717 |
| One in 32 | Now, before the record counted as a trace of a move | 0 | 0; 247; 5,941 | 0; 158; 5,939 |
| One in 32 | Now | 0 | 0; 1; 5,938 | the same |

I did not trace the one that was left.

## Options for skipped rounds

A round may not depend on what a controller remembers, or no f+1 would sign it.

| Option | Why, or why not |
|---|---|
| Each controller makes up for what it skipped | Their signatures would differ. |
| All paced work in one round of 32 | Nothing is done twice, but 3,200 moves come at once, and repairs wait behind that round. Not built. |
| A round's window goes back to the last that was as rare | Controllers that skip nothing look at each thing 2.5 times. Built first, and not timed at this size. |
| **The same, but in a large network the earlier ticks get only what a failure may have left**: paths that moved in the last 10 minutes, and backups that are broken or share a risk | Chosen. A new cheaper link is found later while rounds are skipped. |

A storm widens a window to 8 ticks only, since repairs must not wait. The allowance is scaled so that its mean stays as it was.

## Costs

| | 17bc9f12 | Now |
|---|--:|--:|
| CPU for the storm's rounds, above | 17.3 s | 20.7 s |
| Rules changed in that storm | 27,166 | 36,495 |
| CPU for 10 s of rounds a minute after the repair, under load | 0.4 s | 5.5 s |
| The last backups of the first laying | 17.9 s | 22.8 s |
| CPU for 40 s of the preset `normal`, with 40,000 services | 1.7 s | 3.2 s |
| Reports that those rounds cause | 725 | 1,941 |

The third line is the price of looking at all: the last release did nothing then. Any link's report ends the era in which a review found nothing, even one that changes no cost.
