# removals-outrank-reports

**Found by** reading the rounds, while [pacing applications' services](../writes-under-load.md).

**How it shows.** New services are laid only with the cores that commits leave, but a removed one loses all its rules in the next round. A key with the default grant can remove its 10,000 services in 10 s.
Each switch on each path then reports, whether or not there are cores for that. The delay to other reports has not been timed.

**Cause.** No withdrawal waits, and it goes to every hop, so that any one switch that listens stops the traffic.

**Test.** `TestRemovalsGiveWayToReports` in internal/controller/forwarding counts the rules that one round removes.

**Open.** Only the first rule could go at once, and the rest in the laying rounds. But a first switch that does not listen would then carry a former tenant's packets for as long as the overload lasts.

**With source routes.** Still open, and smaller: a service has two or three rules, whatever the length of its path. The test is now in internal/controller/paths.
