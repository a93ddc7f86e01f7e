# A second reading of the changed tests

A model that wrote none of these changes read them, from 13b75d06 up to 22953d0a. It compared the cases with the testers' own copies. The verdicts rest on reading, but for the size of forwarding's reports, which it also ran.

No changed limit, timing or seed was found to hide a fault. Two changes dropped a check that still applies.

| Test or case | What changed | Why | Verdict |
|---|---|---|---|
| `TestUpgradeFromAnEarlierRelease` | No longer demands that an agent or reader of protocol 1 is turned away. An old controller's refusal of a new folder need only say "release". Adds 13b75d06, whose agents must go on working. | The guesses that named protocol 1 are deleted. That excuses the wording, not the refusals. No test names the gateway's `CheckProtocol` or its warning. | NOT ACCEPTABLE |
| `TestNoTokenIsReportedEvenOfAFlowThatWasTamperedWith` | Doors and placeholders are left out of the count, and also of the search for tokens. | Only the count needed it. | NOT ACCEPTABLE |
| lab/blackbox, `monotony` | From the run's first fault on, any read tagged stale may go back. | That is the guarantee's wording, and `read-fails-behind-floor` needs it. The excuse outlasts the fault. | looser but right |
| `TestASurvivorThatHasVotedOnIsNotSealed` | A later prepare vote passes. A later lock is refused. | A block is saved only by a quorum's locks, and the order keeps the survivor's. A lying leader could void every draft. | looser but right |
| `TestASwitchShowsARivalMembershipAndTheNextOrderSupersedesIt` | c1 enters the first order while stopped. The verdicts are the same. | A switch now leads a running c1 to the true epoch, and it rightly refuses the order. This test does not check that refusal. | looser but right |
| `TestNobodyEntersAnOrderUntilEverySurvivorHasPromised` | Also wants three consents, and a refusal of `Abandon`. Its last check is of the consent, and comes after a vote. | Consents decide an order. The vote is not needed for the check. | looser but right |
| lab/sim, `Operators.Recover` | Always reaches the survivors that must consent, not only the first. | One survivor can no longer begin an order. | looser but right |
| liars/honest-holder-banned | Its liars send another kind of entry, and get about 500 batches a second through. The bug took 6,700. | The old entries are now a certain offence. The case no longer shows the fix; only `TestAnHonestHolderCanPassOnTwoLyingLanes` does. | looser but right |
| `TestTenantsWithOnePrefixStayApartWhileTwoControllersLie` | Waits until tenants' matches and outputs are gone, not the word "vlan". The probes are the same. | Other rules now clear tags. | looser but right |
| `TestAPlainCallerMayTurnCompressionOff`, and the protocol tests of remote, transport and mesh | The rows for guessing protocol 1 are gone. Rows for the peers' protocol are new. | That code is [deleted](rules-version.md). | looser but right |
| `TestManyConstrainedPathsReturnToTheirRoutesWithinTenSeconds` | The known issue's ceiling went from 1,024 to 1,100. | The test is new, and first measured 1,048. It still demands none. | looser but right |
| `TestNeverGoesBackToAnOlderVersion`, now `TestGoesBackToAnOlderVersionOnlyTaggedStale` | Wants an exact stale answer, not an error. | The error was the bug. | as strict |
| `TestTaggedPacketsMeetTheFilter...` | Wants no tag, at the filter and at delivery. | A sender's tag could pick a tenant's VLAN. | as strict |
| lab/ovs: the testbed's `PassAll`; the tests of a full table, a restart, connection tracking, an appliance and the ingress filter | They lay the operator's pass flow. Table 250 may hold drops. The appliance flips bits that it used to set. | A miss now drops. The fixed byte was sometimes no change. | as strict |
| `TestTheOperatorsTableFilters...`, `TestAServicesEndCanBeItsWaypoint`, `TestPacketsPassAFirewallAndThenANAT`, `TestAWaypointThatLosesItsFilter...` | With no filter the audit must fail. There are two more ways to lose one. | [Filters fail shut](filters-fail-shut.md). | stricter |
| agent/ovs: counts of the fence, limits of tables, names of ports, the bypass | Doors and placeholders are not counted, and tables have room for two more. Names are whole. Transit to a port with no gate drops. | The agent has new flows, and knows whole names. | as strict |
| `TestASilentHomeIsNamed...`, `TestEachSwitchIsAskedInTurn...` | A moved name is followed with no new keys. A contradicted header is asked for at once, in a test of its own. | Both follow a fix. | as strict |
| forwarding's `world.report` | Reports half as many observations at once. | With 512, the test of zones makes a report of 46,483 bytes, over the limit of 32,768. | as strict |
| `TestARecoveryThatLosesRolesStopsWhatEvades`, and its twin | A black hole is excused if a policy binds the service and it was down before. The seeds are the same. | A new check first shows that just the services with no route are down. Loops and bypasses are judged as before. | looser but right |
| lab/blackbox, `speed` and `motion` | Stalls are judged in every run, but for updates whose agent restarted. Rival writers count. | [Restored](restored-tests.md). A stalled machine still excuses an untimed run. | stricter |
| The drill's verdict, and cmd/cairn-lab | A backlog counts, and a broken promise fails. | Restored. | stricter |
| Seeds, warm-ups, pairs of faults, fuzz inputs, and limits now marked as known issues | Put back. The limits of 13b75d06 still fail the tests. | Restored. | stricter |
| Feigned overload, a stalled reader, a removed key's card, the read before a recovery's first block, a short gap that ends an epoch | Bounds in place of a known issue, three readers, a refusal, a stale answer, a control. | Fixes, and exact symptoms. | stricter |
| .ci/run, spec, the test of the list of known issues | More stages, releases and models. The race stage gives fake timers the detector's context of real ones. The list is in the README. | Nothing is skipped. | stricter |
| lab/check's model | Knows the third rules: a displaced service keeps its ends. | `displaced-loses-far-port`. | as strict |
| Cases that play a drill | Accept the exit statuses 3 and 4. | Those runs ended with 0 before. | as strict |
| Cases of ovs | Waypoints get a pass flow unless `NO_FILTER` is set. A wait for a mark that is gone is dropped. The narrow circuit waits for its width's proof. | A miss now drops. The conditions for a bug are the same. | as strict |
| Renames and set-up | Consents in rescue, sim, runbook and kit; `--mirror=`; new signatures and numbers of rules; nine messages in recovery.txt; the cases' paths and builds. | They follow the code. | as strict |

## What came of it

Another model mended both checks that were not acceptable, and took the reader's edits for the lifted seal and the ceiling. `TestAnAgentWithAnotherProtocolIsRefused` is new. The check of a reader of protocol 1 could not come back, since that reader is now served; see [rules-version](rules-version.md).
It did not narrow the black box's rule further, or add the twin of the rival membership's test.

Two cases changed after the reading, and that model, which had written neither change, read them. `old-disks-after-failback` is stricter.
`failback-after-recovered-move` is looser: it now also passes if the moved controllers wait, which is safe, and then never reaches the failback.

It also read `mayBeShunned` in the record check, which excuses a down link only while its far end is revoked and its cost has changed. That is looser, and right.

## A later reading

A third model, which wrote none of them, read the changes from 22953d0a to 6bb447e3. It found none that hides a fault. `TestANewBulkConnectionOpensItsWindowWithPadding` is as strict on its fake clock.
It called three looser but right: `failback-after-recovered-move`; `mayBeShunned`, which is wider than is said above, since any later step counts; and the mark "sometimes" of `expired-route-stays`.
That case's route lives for 4 s, and on a busy machine its set-up outlasted that three times of three.
