# Leads, and what held

A model tester ran these at f750c924, on the userspace datapath.

## What held

| Trial | Result |
|---|---|
| The upgrade from 13b75d06: six bridges, ten services with tenants, constraints and a pair, a stateful filter, an appliance and an ingress filter. The agents went one at a time. | Four runs, in two orders. No packet leaked or passed a filter that drops it. Two runs lost none during the upgrade, one of them with room for only two more flows. The other two ran side by side, and both lost up to 3 s at the same instant, at different steps, which points to a stall of the machine. |
| Both agents of a link restart together, with and without a quorum | 0 of 4,400 packets were lost. |
| A port with a name of 80 bytes, and a restart | The agent leaves it out and runs on. |
| A router's neighbour changes its MAC address; forwarding is turned off for a port or a family | `trace` agreed with the packets, or said that it could not follow them. |

## Leads

- Once the controllers are upgraded, a link of an old agent loses its bypass if a constrained service may not take it. 7 of 10 services were unprotected until that agent was upgraded, three of them with no constraint. The reference says so, but the changelog does not.
- `trace` said "delivered" for packets that a router lost, with `disable_ipv6=1` on the in-port, and with `arp off` on a link's port. Each was seen once. Both are [fixed](bugs/arp-off-delivered.md).
- `trace` with `--in-port` and no `--vlan` heeds no bar, and shows one way only. That is [fixed](bugs/trace-without-vlan-misses-bars.md).
- Cairn's own rules send between two protected ports, though the table of traits says that such a port does not.
- By the code, a former token stays good for as long as the neighbour's agent is dead, and a second start then renews nothing.
- By the code, sentries never give their room back to a service's rule.
- Not tried: the kernel's datapath, former gates in a table that evicts, memos with a revoked neighbour, spanning trees, and `random-changes`.

## Second reading of changed tests

The diffs were read, and these tests were not run.

| Test | As strict as before? |
|---|---|
| `TestRestlessConstraintsPileUpNoRules` | **No.** It demanded that a change of constraints lose no packet, and now demands two rounds of loss. The manual states that behaviour. The changelog's entry for this release does not. |
| `TestAFormerWaypointsLabelNamesNoOther` | Stricter by rate, at 200 in 500,500 against 12 in 1,000. The bug is still open. |
| `TestABypassLeavesADrainedLinkAndAnUnsteadyOneIfItCan` | As exact, of a new behaviour: the only bypass now goes with a drain. |
| `TestAPathKeepsToItsConstraintsOrIsDown` | It allows one more round, and checks the stop in that round. |
| `TestAServiceInheritsNoPathThatBreaksItsConstraints` | Yes. Only renamed. |
| `TestOneOfAPairDoesNotTurnOntoItsPartnersPath`, `TestAConstrainedServiceThatGetsAnotherLastSwitchDropsNothing`, `TestABypassGoesRoundThreeFullTables`, `TestHardPairsKeepToARoundsBoundOnSearches`, `TestNoLateSweepBreaksARejoinedPath`, `TestAWiderMTUNeedsANewProof` | Stricter. Known bugs became assertions. |
| `TestATableThatEvictsKeepsItsGates`, `TestAFirstRuleGoesOnlyWithThoseThatTakeItsPlace` | Yes. They count one more placeholder. |
| `besideFence` | Yes for the old flows. Its counts would not see a leftover sentry. |
| `TestAnMTUThatIsAboutToRiseIsNoError`, `TestAFilterThatHasFollowedItsPortMayBeEdited`, `TestAPrefixThatChangesDuringEachSurveyIsReadAgain`, the tests of `diverse` | Yes. Only their set-up changed. |
| `TestARealBridgeGivesGuardsBackAsTheyWereGiven`, `TestRoutesAndRulesBecomeFlows`, `TestThePortsFollowTheInterfaces`, `FuzzKernelsMessages`, `TestAWayBetweenRoutersThatTheViewCannotSeeIsNotCalledSound` | Stricter, by more inputs. |
| `TestTheCopyEqualsTheKernelAfterAnyCommands`, and `router.read` | **A little weaker**, though it has more inputs. A survey's error no longer fails it by itself. `must.Get(f.trySurvey())` would restore that. |
| `fragments-take-anothers-label` | Yes. Fragments now get a verdict of their own, or none would pass. |
| `TestAnApplianceFiltersAPolicysTraffic`, `TestAServicesEndCanBeItsWaypoint`, `TestIPv6MeetsTheFilter`, `TestPacketsPassAFirewallAndThenANAT` | Yes, in the new words. |
| `TestTenantsWithOnePrefixStayApartWhileTwoControllersLie` | Nearly. `audit` now exits with 3, but only for appliances. Its pattern leaves out sentries, and still finds first rules. |
| `TestAnApplicationHandsAPortToAnotherTenant`, and `lease` | **A little weaker.** They no longer send packets through a last port with no `to_mac`. |
| The carrier's site | Yes. It only turns forwarding on. |

## The seeded trial at f9d500d3

With seed 4417 it reported "a diverse pair shared a switch" in 2 of 7 runs, and no other new symptom. One of those was examined packet by packet, and was a false alarm.
`main` was down, and its packets died at the switch a, while `spare` crossed a for 0.1 s. The judge should count only packets of a path that arrives.

`widened-bar-stops-operators-flows` still fails at that commit, after 0576481c.
