# The successors of the old pipeline's tests

The move to source routes deleted the tests of the old deriver and driver. Over 200 files in [bugs](bugs) name a test that is gone. They stay as they were written.
To read such a test, use `git grep NAME 381e064b`, and find its successor below. A second model, which wrote none of the changes, read the diffs and the old tests, and wrote this page. `Test` is left off the names.

## The old deriver

Its files were in `internal/controller/forwarding`, and the new ones are in `internal/controller/paths`. "The trial" is `NoMixtureOfDecisionsMisleadsAPacketAndAllSettles`. Bold ones were missing, and were ported in the second reading.

| Old files | Successors |
|---|---|
| property, failover, late, rejoin, bypass/property | The trial; **`NoOrderOfStepsLoopsAPacketOrSparesItAWaypoint`** |
| roles, tenant, unseen, moved, withdraw, many, exposure | **`OneRoundEnforcesAChangeAtAnyStopThatListens`**, **`AChangeOfThePlanThatSparesAPathLosesNoPacket`**, **`AForbiddenPathIsCounted...`**, ends_test.go, `WithdrawingManyPathsWaitsForNoReport` |
| foretold, transit | **foretold_test.go**, `AnApplicationNeedsLeaveForAHandOver...` |
| recovery, restored, stalebackup, unheard, waypoint, numbers, leftover | **lost_test.go**, recovery_test.go, obstacles_test.go |
| constraints, lawful, exempt, pairs, open | The trial, pairs_test.go, the tests of constraints in paths_test.go |
| churn, restart, and the bounds in open and pace | **bounds_test.go** |
| pace, intake, ripe, bulk, idle, known | pace_test.go |
| turmoil, protection, obstacles, bypass/bypass | The trial, **`AServiceThatCountsAsProtectedSurvivesAnyOneCut`**, census_test.go, obstacles_test.go |
| drained, deadagent, absent, reportonly, ports | obstacles_test.go, paths_test.go, **`ADrainThatHasRunOutStopsNoPath`** |
| guards, scattered, swap, roomless | Bars and doors are gone. `AWideClaimWaitsForAll...`, **`AFullTableTakesAWiderPrefixOrHalfOfASplitOne`** |
| upgrade, inside | None: no path is inherited, and no label names a waypoint. |

The ports found three bugs: [retired chains pile up](bugs/retired-chains-pile-up.md), [a recovery cuts a changed service](bugs/recovery-cuts-changed-service.md), and [a lost firewall's number is reused](bugs/lost-firewall-number-is-reused.md).
The trial holds a switch only to the decisions that it has taken, so it misses one that is never made. With a planted fault that removes only the chain which the view shows the ingress on, it passed, and the new test of one round failed.
The two tests of bounds count allocations. Each failed once its bound was cut out.

**Promises that are narrower now.**

- Only a switch with a rule of the path enforces a new policy: an end or a waypoint. Any switch on the way used to.
- A path whose end has no agent is not moved off a drain.
- Only services with no constraints are sure to lose no packet in a recovery.

**No successor:** the work of a round in a storm when there are no services, the pace of laying while a network first boots, the number of changes that a switch is sent for many new services, and the switches that one repair involves. All are about cost.

## The old driver

Its files were in `agent/ovs`. Tests that kept their names are in `agent/internal/*` and `internal/switches/openflow`.

| Old files | Successors |
|---|---|
| address, gates, inband, renew, link, neighbour, alarm, mtu | `agent/internal/wire`, `OnRealBridges`, `Features` (also an echo with a wrong token), the tests of gates in `lab/ovs` |
| apart, sentry, ledger, full, swap, retry, evict | `APacketGoesToItsNarrowestClaimOrNowhere`, `LosingFlowsOnlyLosesPackets`, `agent/internal/reconcile`, `ASwitchThatHasNotBeenMovedIsRefusedAndLeaksNothing` |
| bypass | `Features`, `BridgesGoRoundASilentCutAndBackWithNoControllerOrAgent`. There are no groups. |
| cache | `EveryChangeOfFlowsEmptiesTheCache`, `agent/internal/vswitchd` |
| ingress, stage, fragments | `TheIngressFilterKnowsAPortByItsSourceAddress`, `ALostIngressFilterPassesNoMiss`, the case `fragments-skip-nat`. A filter names no port by number. |
| queue, queue_order, prompt | `ChangesInPartsGiveWhatAWholeCompilationDoes...`, `AChangeOfRulesHoldsUpNoFrame`. There is no queue of steps. |
| traits | `agent/internal/describe` |

**No successor:** that a port's change is heard while the flow monitor's connection is held up, and that the log is silent while an MTU rises.
`lab/check/convergence` became `lab/check/delivery`. The tests of bars, sentries and fences in `internal/state/trace` became those of adopted ports in service_test.go.

## Tests that were eased

| Easing | Judgement |
|---|---|
| The trial lets a service with no last port reach its former last switch | Needed, and ends_test.go bounds it. But only the new end's policy was checked. **Now that of the switch where the packet arrives is too.** |
| It excuses stopping a chain of former constraints, or one over its `max_cost` | Needed: the manual promises both stops. |
| It looked for no lost packet in a spell, once any switch had a dark port or a full table | Not needed. **Now only a path with a stop at such a switch is excused.** The default seeds check 14,084 paths across a change, and checked 11,974. |
| The judge's test allows 1 + seeds/30 stops of a half of a pair that has just healed | A real weakening, for an [open bug](bugs/healed-half-is-stopped.md). It is narrow and counted, and should go with that bug. |
| The judge calls a service left out only if its constraints allow a route | Sound, and the test now demands that none is. It misses a half of a pair that could have a route if its partner moved; the trial checks that. |
| The checker's new cases: numbers after a recovery, no tombstones, the hand-over's grant | They follow rules 4, and each is compared with the view. Rules 3 are still checked. |
| `audit` finds no black hole where the operator's flows carry a service on | Sound. That such a packet is still judged had no direct test. **Now it has `WhatIsCarriedOnFromAHandOverIsStillJudged`.** |
| The upgrade under load | Stricter: it has planned services, which must carry at the end. It does not judge how long they are out. |
| The trial and the judge let a service cost more than its route, if it has its reverse's waypoints | Needed, since [both directions](both-directions.md) now share them. The judge still demands the cheapest way by those. The trial then checks no cost at all. |
| Both packet models drop what crosses a link that an entry has shut | It is what the pipeline does, and has a test on each side. |
| A client no longer mends a proof that lacks a link's ducts | The read goes to another controller, so liars still gain nothing. |

The later changes were read too: those for the move's file, sealed queries and shut links, and the six cases of c51bc71e. Those cases only gained checks or a harder set-up. No other check was eased.
So were two cases that were ported last. `reconciles-starve-barriers` moves its service between firewalls, with the same trigger and limits, and `watch-ended-by-flows` changed only a check of its set-up. No case was run for this page.
Run on 144 more seeds, the trial found [one more bug](bugs/half-waits-for-dead-partners-move.md), and a fault of its own packet model.

## What was not read

- The rest of `lab/cases`, and `lab/ovs` and `lab/carrier`, which another model read.
- The old deriver's benchmarks, its tests of bypasses' properties and scale, and the tests of `state/rule` and `check/convergence`.
- The driver's successors. Each that is named exists, but only those of the cache, full tables, links and fitness were read, and none was run.
- The changes to `lab/bench`, and most test files that are wholly new.
