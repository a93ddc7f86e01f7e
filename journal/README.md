# The journal

The [manual](../README.md#documentation) says what Cairn does now. These files say why: the problem, the options that were tried with their figures, and the wrong guesses.
Each was true when it was written, and the [last table](#superseded) says what has been superseded since. [bugs/](bugs) has a file for each bug, and [known issues](../README.md#known-issues) lists those that are open.

Start with [protocol](protocol.md), [lanes](lanes.md), [carriers-and-standbys](carriers-and-standbys.md) and [service-paths](service-paths.md).

## Agreement

- [protocol](protocol.md): Order by chained, pipelined PBFT.
- [lanes](lanes.md): Each controller spreads its own reports, and the leader only orders them.
- [certificates](certificates.md): A certificate is a list of Ed25519 votes. BLS aggregates lost.
- [where-a-burst-waits](where-a-burst-waits.md): No stage of a controller holds a burst up. Voters stop voting as they complain of fallen leaders.
- [quicker-failover](quicker-failover.md), [two-stalling-leaders](two-stalling-leaders.md): Shorter deadlines where fewer hops are owed, and no deposals in a boot.
- [one-budget](one-budget.md), [volume-is-no-offence](volume-is-no-offence.md): One budget polices each peer, and volume alone is never a lie.
- [late-is-not-lost](late-is-not-lost.md): Resending on timers made congestion outlive its cause.
- [block-time](block-time.md), [drains-and-clocks](drains-and-clocks.md): Block time can come back, and a lying leader cannot end a drain early.
- [pardon-by-new-key](pardon-by-new-key.md): A pardon gives the controller a new key.
- [restored-tests](restored-tests.md), [second-reading-of-tests](second-reading-of-tests.md): Eased tests are strict again, and a drill fails on a broken promise.
- [rules-version](rules-version.md): The view records the version of its rules, and the wire broke once.
- [rolling-upgrade](rolling-upgrade.md): The plan names the rules, so two releases run together until the operators finalize.
- [peer-connections](peer-connections.md): Replace a silent connection, and do not wait for TCP.
- [health](health.md): A controller counts as well only while its votes arrive.
- [stalls](stalls.md): The smallest fixes for three ways in which liars held reports up.
- [wrong-clocks](wrong-clocks.md): Ages in place of two machines' clocks.

## Disks, membership and recovery

- [losses-with-no-fix](losses-with-no-fix.md): Why an old disk, an old copy and a recovery with too few survivors cannot always be caught.
- [catch-up-on-narrow-links](catch-up-on-narrow-links.md): A catch-up's window follows the delay of its answers.
- [one-meaning-of-saved](one-meaning-of-saved.md): A receipt waits for five disks, as reads and writes do.
- [deciding-an-order](deciding-an-order.md): The survivors' signed words decide whether a recovery order is entered or withdrawn.
- [meetings](meetings.md): Controllers of different epochs show each other their proofs, also before a first vote.
- [moved-folders](moved-folders.md): A folder on another machine votes as a new incarnation, and a clean reboot still waits.
- [watching-the-folder](watching-the-folder.md): A running controller knows each file's inode, size and time, and stops at another's change.
- [write-ahead-log](write-ahead-log.md), [checkpoints](checkpoints.md), [restart](restart.md): The log, checkpoints of only what changed, and a quick start.
- [head-start](head-start.md): A start probes and fetches while its folder opens, and why restarted controllers fell behind again.
- [catch-up](catch-up.md): How a wiped controller votes again while peers lie.
- [old-disks](old-disks.md): A watermark, five peers or a witness shows an old disk.
- [epochs](epochs.md): An epoch exists only with its first certificate, and no version's number is used twice.
- [leaving-an-epoch](leaving-an-epoch.md), [after-a-recovery](after-a-recovery.md): What must outlive a change of members, and what must not outlive a recovery.
- [recovery-from-one-desk](recovery-from-one-desk.md), [voiding-an-order](voiding-an-order.md): A recovery takes three commands, and a later certificate voids its order.
- [watching-the-folder](watching-the-folder.md): Watching a running controller's folder.

## The view and the plan

- [merkle](merkle.md), [view](view.md), [arena](arena.md): The tree under each root, its rules, and memory that the collector does not walk.
- [flat-tables](flat-tables.md): Flows and bypasses in tables with few pointers.
- [plan](plan.md), [plan-changes](plan-changes.md): One set of rules for every plan, signed offline, and how a change reaches running switches.
- [changes-that-expire](changes-that-expire.md): A signed change expires, and can be withdrawn.
- [operator-slips](operator-slips.md), [reading-files](reading-files.md), [import-meaning](import-meaning.md): Refuse a harmful change or a doubtful file, and never guess.
- [applying-a-file](applying-a-file.md): Write only what differs, in an order that frees traffic first.
- [columns-left-behind](columns-left-behind.md): Which columns of an export are not read back, and why.

## Switches

- [mending-a-way](mending-a-way.md): A switch judges its way only by answers, and tries each cure in turn.
- [links-before-flows](links-before-flows.md): Links never wait for the reading of a table.
- [homes](homes.md), [agent-trust](agent-trust.md): A switch reports to f+1 controllers, its homes, and liars among them cannot mislead it.
- [sealed-datagrams](sealed-datagrams.md): Keys that outlast a restart, what replays and floods can do, and what a datagram costs.
- [hello](hello.md): Keys in one round trip, and what loading a network costs.
- [polled-sockets](polled-sockets.md): Why nothing is woken for a datagram, and the roofline of a simulated switch.
- [late-reports](late-reports.md): How retries and a conviction fed an overload, and why controllers now decide what is late.
- [retried-bursts](retried-bursts.md): Why the timer stays at 240 ms, and what a change of leader no longer copies.
- [one-timer](one-timer.md): A switch has no sessions, one timer, and credit.
- [carriers-and-standbys](carriers-and-standbys.md): When a standby takes a report up, and how credit is granted.
- [small-receipts](small-receipts.md): A receipt is the usual proof, packed into one datagram. A tree for each block lost.
- [delivery-in-the-simulator](delivery-in-the-simulator.md): Real agents run in the simulator, which shows what standbys, credit and the timer each gain.
- [link-handshake](link-handshake.md), [bonds](bonds.md), [boot](boot.md): Both ends sign a link up, and a reboot takes one commit.
- [link-tokens](link-tokens.md): A gate admits only its neighbour's token.
- [silence](silence.md), [relaying](relaying.md): A silent switch is timed out, unless its neighbours can carry its reports.
- [linux-routers](linux-routers.md): A router's driver applies plain route events, and reads all routes after any other.
- [contested-keys](contested-keys.md): A key with two holders takes its switch out of use.

## Forwarding

- [status-needs-a-witness](status-needs-a-witness.md): A link counts only while an end would report its loss.
- [renewing-tags](renewing-tags.md): The end of a key renews the tags' seed. Keeping it from readers was not built.
- [one-backup-a-leg](one-backup-a-leg.md): How several backups stay within one cost.
- [late-steps](late-steps.md): Why neither an expiry nor a condition ends the late steps that are left.
- [judging-the-way-there](judging-the-way-there.md): The egress is asked about a probe whose answer was lost.
- [counting-each-packet-once](counting-each-packet-once.md): Totals by the flow's key, last counts, and a file for the next run.
- [holding-a-lost-hand-over](holding-a-lost-hand-over.md): The agent drops a routed prefix in the operator's bridge while no flow can hand it over.
- [shielding-the-host](shielding-the-host.md): Tables of nftables keep the switch's Linux off adopted ports.
- [pace-without-a-calm](pace-without-a-calm.md): The storm that never settled, and rounds that make up for skipped ones.
- [lines-at-filters](lines-at-filters.md): How filters and appliances judge a line whose frames must stay as they are.
- [carrying-settings](carrying-settings.md): An adoption works from a list of every column, and refuses the rest.
- [a-right-to-room](a-right-to-room.md): A record in the view, named states, and three designs for who came last.
- [service-paths](service-paths.md): Ranked labels rule out loops, and a repair is a detour.
- [acknowledged-sweeps](acknowledged-sweeps.md): Old rules go on evidence.
- [pacing-paths](pacing-paths.md): What a round works on, and the figures with 100,000 services.
- [repair-speed](repair-speed.md): What bounds a repair when a firewall is cut off, and what each change gained.
- [ring-bypasses](ring-bypasses.md): A bypass's label names a ring, whose links share its rules. [shared-trees](shared-trees.md) counts the design that lost.
- [route-hierarchy](route-hierarchy.md): The services' routes come from a contraction hierarchy, where the network has one.
- [decisions](decisions.md): The controllers sign one root a round, and send changes in place of tables.
- [waypoint-names](waypoint-names.md): A label names its firewall by its key.
- [filter-step](filter-step.md): A waypoint hands packets to the operator's filter.
- [failover-groups](failover-groups.md): How a bridge takes a bypass by itself, and why fresh cache entries took 500 ms.
- [dead-agents](dead-agents.md): A bridge echoes its tokens, so its gates outlast its agent.
- [flap-damping](flap-damping.md): Each port counts its falls, and paths keep off it for a time.
- [parity-of-views](parity-of-views.md): How a lone archive outlives damage to its oldest view.
- [copies-and-room](copies-and-room.md): Why archives and kept blocks never stop the service.
- [lawful-bypasses](lawful-bypasses.md): A bypass keeps to constraints, or the service is exempt from it.
- [lawful-paths](lawful-paths.md): One package says which paths a service may take.
- [fragments](fragments.md): The userspace datapath does not reassemble.
- [leads-tools](leads-tools.md): Leads from a model tester of the operator's tools and the clients, at 0359c2ef.
- [consent](consent.md): Consent covers what was shown.
- [dangling-names](dangling-names.md): Names that match nothing.
- [foretelling-stops](foretelling-stops.md): Foretelling which services stop.
- [port-traits](port-traits.md): What no flow shows of a port.
- [sentries](sentries.md): Sentries keep a tenant from the operator's flows.
- [leads-reads](leads-reads.md): Leads from a model tester of the fixes, at 0effc1ae and c1e9e844.
- [leads-record](leads-record.md): The record check: runs and leads.
- [leads-wires](leads-wires.md): Agents and bridges: the trial, what held, and leads.
- [leads-disks](leads-disks.md): Archives on failed disks, catch-up and long reads: what held, and leads.
- [leads-ledger](leads-ledger.md): The ledger of drops: leads.
- [leads-orders](leads-orders.md): Twelve record checks and recoveries by hand: what held, and leads.
- [leads-ports](leads-ports.md): Ports, pairs and connectors: what held, and leads.
- [leads-archives](leads-archives.md): Archives, upgrades and the desk: what held, and leads.
- [leads-bars](leads-bars.md), [leads-writers](leads-writers.md), [leads-backlogs](leads-backlogs.md): Bridges, the core and the desk at 77c65aec: what held, and leads.
- [last-record-check](last-record-check.md), [last-sweep](last-sweep.md): The record check and the cases, after the last fix.
- [leads-nameplates](leads-nameplates.md): Bars, nameplates and routers: what held, and leads.
- [leads-volumes](leads-volumes.md): Deleted files, volumes and slow lines: what held, and leads.
- [writes-within-grants](writes-within-grants.md): Writes within their grants.
- [leads-changes](leads-changes.md): Changes of the plan, recoveries and archives.
- [missing-first-rules](missing-first-rules.md): The driver knows which first rules are missing.
- [ledger](ledger.md): What must drop is kept in a ledger.
- [back-offs](back-offs.md): Back-offs that outlasted their cause.
- [tables-on-slow-lines](tables-on-slow-lines.md): Tables on slow lines.
- [leads-paths](leads-paths.md): Leads, and what held.
- [leads-delivery](leads-delivery.md): Leads, and what held.
- [service-status](service-status.md), [judging-services](judging-services.md), [lists-of-services](lists-of-services.md): How operators, and the lab, learn whether services are carried and protected.
- [open-vswitch](open-vswitch.md): How the agent drives a bridge.
- [pipeline-contract](pipeline-contract.md): What passes between the controllers and a bridge.
- [segment-entries](segment-entries.md), [adjacency-numbers](adjacency-numbers.md): A rule travels as a flow that every release parses alike. Links have numbers that are never used again.
- [chains-and-tags](chains-and-tags.md): Tags bind all of a path's waypoints, and a diverse pair reserves its ways.
- [deriving-source-routes](deriving-source-routes.md), [switching-to-segments](switching-to-segments.md): The new deriver's counts, and what wiring it in found.
- [judging-source-routes](judging-source-routes.md): The lab's judge of source-routed services, and what it found in the deriver.
- [pipeline-permits](pipeline-permits.md): Every flow is a permit, what nested claims cost, and how both are checked.
- [pipeline-header](pipeline-header.md): The path in the packet, and what Linux would not do with it.
- [pipeline-failover](pipeline-failover.md): Backups with no groups, and why Open vSwitch 3.5.0 was slow.
- [pipeline-tickets](pipeline-tickets.md), [pipeline-zones](pipeline-zones.md), [pipeline-fragments](pipeline-fragments.md): What a filter sees, and what it is kept from.
- [driver-ports](driver-ports.md): Adoption is recorded in the database, and a port is shut before it leaves.
- [driver-reconciler](driver-reconciler.md): One pass writes the difference, and what outlives an agent, a daemon and a boot.
- [driver-links](driver-links.md): Renewing tokens, an orderly stop that the bridge tells of, and proved adjacencies.
- [driver-switch-over](driver-switch-over.md): Switching the agent to Cairn's own bridge, with the sizes before and after.
- [tracing-across-bridges](tracing-across-bridges.md): How `trace` and `audit` see the filters and twins, and how they were held against real packets.
- [drills-on-source-routes](drills-on-source-routes.md): The lab's switches, liars and judge, and the first drills through real controllers.
- [seeded-trial](seeded-trial.md): The trial of isolation with real agents, the leaks that it found, and its figures.
- [first-use-of-the-bridge](first-use-of-the-bridge.md): A model sets up three bridges and moves a live network, from the manual alone.
- [both-directions](both-directions.md): A service and its reverse take the same waypoints.
- [testing-source-routes](testing-source-routes.md): The promises of forwarding, what packets showed of each, and the leads.
- [first-figures-of-source-routes](first-figures-of-source-routes.md): Source routes in turn with the last release, and the bottlenecks ranked.
- [record-check-of-source-routes](record-check-of-source-routes.md): What the record check and the drills judge of services, and their runs under liars.
- [leads-after-source-routing](leads-after-source-routing.md): What was seen or suspected, and not followed up.
- [successors-of-the-cases](successors-of-the-cases.md): A second model's reading of the ported cases, which verdicts are weaker, and the planted faults that they catch.
- [successors-of-the-tests](successors-of-the-tests.md): Where each test of the old pipeline went, and a second model's judgement of those that were eased.
- [keeping-tags-secret](keeping-tags-secret.md): Sealing relayed reports, and the other ways in which a switch could learn a tag.
- [two-slow-spots](two-slow-spots.md): Why a starved restart decided nothing for 23 s, and what constraints cost in changes of rules.
- [census-index](census-index.md): How every service's status is kept without judging all again, and what "in force" means.
- [foretelling-overbooking](foretelling-overbooking.md): How simulate and previews judge capacity in seconds, and how often they name the wrong service.

## Applications and tenants

- [taking-turns-with-a-key](taking-turns-with-a-key.md): No write leaps, and a holder of a shared key asks a busy one for a turn.
- [commands-that-stand](commands-that-stand.md): Each command's verdict on late writes and on what it destroys.
- [ethernet-lines](ethernet-lines.md): How a write says "line" with no new field, and two directions on one path.
- [bandwidth](bandwidth.md): Admission with no memory: a refusal is a rule in the view.
- [service-ping](service-ping.md): Probes by NSH's OAM bit, and why a liar cannot hide a loss.
- [counters-and-alarms](counters-and-alarms.md): Counters that do not stall the bridge, and a customer's dark port against a fault.
- [what-a-failure-costs](what-a-failure-costs.md): Simulating every failure with a union-find that is undone, and cheaper previews.
- [service-history](service-history.md): A service's history by a replay through the census's own index, and the forms of a time.
- [guards](guards.md), [filters-fail-shut](filters-fail-shut.md): Where a tenant's rule or a filter is absent, packets drop.
- [settled-leads](settled-leads.md): What came of the leads on the core, and of two stuck record checks.
- [second-reading-of-receipts](second-reading-of-receipts.md): Two tests that closed bugs with no change to the product, and why each stands.
- [early-receipts](early-receipts.md): A liar's early receipt loses nothing, so a switch needs no second word.
- [one-test-of-saved](one-test-of-saved.md), [one-loop-for-numbers](one-loop-for-numbers.md): A client says "saved" only of what a quorum has on disk, and one loop owns a writer's numbers.
- [application-writes](application-writes.md): Applications write in streams of their own, and the operators' services stay in the plan.
- [application-interfaces](application-interfaces.md): One call gives a write its receipt, a writer keeps to one carrier, and forwarding limits the rate.
- [writes-under-load](writes-under-load.md): What 5,000 writes a second cost, and what waits when cores are short.
- [service-numbers](service-numbers.md): A ring of numbers, and what it takes to use one again.
- [label-layout](label-layout.md): The service's label stays, and how tenants, several waypoints and reused numbers fit in it.
- [tenants](tenants.md): A port and a VLAN on the first and last rules, and the operator's ingress filter.
- [several-roles](several-roles.md): A leg of labels for each role, and the two designs that let a demoted waypoint hide.
- [diverse-pairs](diverse-pairs.md): A search by conflicts finds the pairs, and a round bounds the searches by owner.
- [runs-of-writes](runs-of-writes.md): A write names the one that it must follow.

## Reads

- [route-bounds](route-bounds.md): Searches are bounded by the true costs.
- [verified-reads](verified-reads.md), [stale-reads](stale-reads.md), [linearizable-reads](linearizable-reads.md): Which version a read gets, and who vouches for it.
- [mirror](mirror.md), [local-copy](local-copy.md), [mirror-token](mirror-token.md): Following without a vote, and who may read a mirror.
- [bgp-ls](bgp-ls.md): A mirror keeps one metric a link for each peer, and no queue. gobgp's own server lost.
- [filling-gaps](filling-gaps.md): An archive goes back for what it missed.
- [policies-with-the-network](policies-with-the-network.md): Whatever gives out the links gives the policies too.
- [console](console.md): A worker paints the map as one image. SVG and WebGL lost.
- [logs-and-listeners](logs-and-listeners.md): A full log pipe, idle connections and abandoned reads hold nothing up.
- [reads-off-the-hierarchy](reads-off-the-hierarchy.md): Readers of any version use the hierarchy too, on thin networks. The worst shapes for those that are still searched.
- [reads-past-a-crash](reads-past-a-crash.md): What a crashed controller cost a verified read, and the three causes.

## Speed

- [figures-after-the-fixes](figures-after-the-fixes.md): The thaw at 36,000 switches, and what the fixes cost a storm with liars.
- [draining-a-backlog](draining-a-backlog.md): Three waits are gone from an outage's backlog, and the rest is CPU.
- [signature-lanes](signature-lanes.md), [signatures-without-avx512](signatures-without-avx512.md): Cairn checks signatures with its own vector code.
- [national-failover](national-failover.md): The round trip between sites is a setting, and a lane's window holds a burst.
- [bursts-in-one-commit](bursts-in-one-commit.md): What held a burst to 20,000 reports a second.
- [tcp-between-sites](tcp-between-sites.md): Slow start, the stalls of BBR, and why choosing Reno was a mistake.
- [cadence](cadence.md): Fewer blocks under a light load, what that costs in noticing a failed leader, and why the stored certificate does not ride on a vote.
- [votes-by-datagrams](votes-by-datagrams.md): One ordered stream over UDP, with TCP as its fallback.
- [one-wake-for-each-event](one-wake-for-each-event.md): The loop's threads, what a turn costs, and the stalls in a burst.
- [quiet-crowds](quiet-crowds.md): Why overloads fed themselves, and what still holds up the national backlog.
- [keeping-up-with-blocks](keeping-up-with-blocks.md): Why a voter fell behind with idle cores, and what slow syncs cost.
- [rarer-chores](rarer-chores.md): Checkpoints, collections and the load at the national size.
- [repairs-at-national-size](repairs-at-national-size.md): What the tail of the repairs was made of; flat indexes and spaced rounds.
- [cost-of-a-switch](cost-of-a-switch.md): What a report costs an agent and the lab's fleet, and why batched sends gain nothing.
- [runtime](runtime.md): Leave Go's runtime alone.
- [healthy-latency](healthy-latency.md): Packets and hops, and not work, set a healthy cluster's latency.
- [controller-cost](controller-cost.md), [rate-with-lanes](rate-with-lanes.md): What a controller spends its cores on, and what limits its rate.
- [view-memory](view-memory.md), [report-cost](report-cost.md): Applying a report mostly waits for memory, and how near its floor it is.
- [socket-queues](socket-queues.md): What bounds a backlog, the load and the peak of memory.

## How it is checked

- [ci-queue](ci-queue.md): One queue for all checks and cases, and how chance is kept out of the gate.
- [strict-gate](strict-gate.md): Only lateness is played again, and a skip needs a listed reason.
- [simulator](simulator.md), [liars](liars.md): Seeded runs of the real replica, with each lie as a wrapper.
- [model](model.md), [lanes-model](lanes-model.md): The models, and what they leave out.
- [drill-harness](drill-harness.md), [storm-generator](storm-generator.md), [checker](checker.md), [packet-census](packet-census.md): Drills on real processes, judged by a separate program.
- [national-drills](national-drills.md): A national network, a crash that sends no reset, and what the harness costs in a hurricane.
- [flaky-tests](flaky-tests.md): Why tests failed by chance, and what was done.
- [dropped-promises](dropped-promises.md): Sixteen promises that a shorter manual lost. Most were still kept, and are stated again.
- [stated-limits](stated-limits.md), [limits-of-the-promises](limits-of-the-promises.md): Each limit that was once called inherent. Several were not.
- [short-manual](short-manual.md): What belongs in the manual, the reference and the journal.
- [words-and-repetition](words-and-repetition.md): One meaning for each word, what is written once, and what stays twice.
- [lab-network](lab-network.md): Delays and partitions are made in the lab's own code.
- [harness-cost](harness-cost.md): What the simulated switches and the checker cost.
- [harness-convoys](harness-convoys.md): Locks, and not a lack of cores, made the simulated switches play a burst late.
- [background-work](background-work.md): The heap grows by half at every size, and controllers write their whole views at different times.
- [replaced-cases](replaced-cases.md): Reproductions of bugs that a redesign outdated, and the tests that took their place.
- [generated-reference](generated-reference.md): The reference of commands, settings, metrics and alerts is written from the code.
- [second-reading-eighth-release](second-reading-eighth-release.md): A second reading of the eighth release.
- [eighth-release-trial](eighth-release-trial.md): A trial of the eighth release.
- [wider-record-check](wider-record-check.md): Power cuts, latency, lines, bandwidth and upgrades in the record check, its false alarms, and its planted faults.

## Measurements

- [cost-of-these-fixes](cost-of-these-fixes.md): The fixes after 13b75d06, timed in turn with it.
- [final-figures](final-figures.md): Every run behind the sixth release's figures, and what is known of each miss.
- [national-marathon](national-marathon.md): A national storm with faults throughout, which pardons and a full machine ended after 14 of its 30 minutes.
- [national-on-one-machine](national-on-one-machine.md): The whole hurricane on 32 cores, and what still costs time.
- [where-the-time-goes](where-the-time-goes.md): The national storm phase by phase, beside its limits, before and after each large change.
- [national-on-separate-machines](national-on-separate-machines.md): The same drill on thirteen machines, where its worst 5 s have a p99 of 615 to 937 ms.
- [national-services](national-services.md): What 200,000 services cost in the national storm, and what each change gained.
- [rounds-in-a-disaster](rounds-in-a-disaster.md): Why repairs took 47 s in the hurricane, and how a rebooted switch gets its rules back.
- [datagrams-against-the-release](datagrams-against-the-release.md): What the transport gains and costs, run by run.
- [crowds](crowds.md): Boots, storms and outages on real processes with datagrams, and what is still slower.
- [baseline](baseline.md), [separate-machines](separate-machines.md), [peers](peers.md), [growth](growth.md), [tenfold](tenfold.md), [cost-of-fixes](cost-of-fixes.md): Measurements, and what each changed.
- [timings](timings.md): Which calls and commands had become slower.
- [third-release-figures](third-release-figures.md): The tables of eb3a524.
- The reports of the fourth and fifth releases' runs: [performance](runs/performance.md), [promises](runs/promises.md), [peers](runs/peers.md), [growth](runs/growth.md) and [timings](runs/timings.md).
- [figures-of-the-eighth-release](figures-of-the-eighth-release.md): The runs behind the manual's figures, what got worse, and the earlier figures of drills that were not repeated.

## Trials and reviews

- [trial-of-constraints-and-tags](trial-of-constraints-and-tags.md): The renewal of tags, tried by a new tester with real packets.
- [trial-of-the-rejoin-fixes](trial-of-the-rejoin-fixes.md): Empty folders, copies and removed controllers, tried by a new tester.
- [trial-of-counters-ping-and-restarts](trial-of-counters-ping-and-restarts.md): Those fixes, tried by a new tester.
- [trial-of-the-upgrade-to-rules-5](trial-of-the-upgrade-to-rules-5.md): The upgrade and its way back, on full links and with packets.
- [trial-of-the-filters-and-ports](trial-of-the-filters-and-ports.md): Filters, holds and ports, also on the kernel's datapath.
- [trial-of-the-clients-record](trial-of-the-clients-record.md): Three writers on one key through outages of minutes, with a checker of its own.
- [contradictions-settled](contradictions-settled.md): What holds, where two documents disagreed.
- [trial-of-room-and-archives](trial-of-room-and-archives.md): The fixes of placement, archives and outages, tried by a new tester.
- [trial-of-the-edges](trial-of-the-edges.md): The fixes of ports and filters, tried with real packets.
- [trial-of-the-commands-fixes](trial-of-the-commands-fixes.md): The fixes of commands and shared keys, tried by a new tester.
- [trial-of-packets-and-power-cuts](trial-of-packets-and-power-cuts.md): Real packets through power cuts, and on the kernel's datapath.
- [trial-of-long-outages](trial-of-long-outages.md): Outages of minutes, and nine controllers.
- [second-reading-of-the-ninth-release](second-reading-of-the-ninth-release.md): A verdict on each test that the fixes changed.
- [second-reading-of-the-gate](second-reading-of-the-gate.md): A verdict on each rule of the stricter gate.
- [leads-without-tests](leads-without-tests.md): Bugs that are known or suspected, and have no test yet.
- [trial-of-mirrors-and-chores](trial-of-mirrors-and-chores.md): The operator's chores on nine controllers, and a mirror's limits for readers.
- [second-reading-of-the-speed-work](second-reading-of-the-speed-work.md): Which tests became weaker, and what an independent test of the new protocol found.
- [trial-of-lines-and-ping](trial-of-lines-and-ping.md): Lines, ping and `service apply`, tried from the manual.
- [leads-recovery](leads-recovery.md), [leads-late](leads-late.md), [leads-packets](leads-packets.md), [leads-clients](leads-clients.md): What held when the fixes were attacked, and what was not tried.
- [leads-core](leads-core.md), [leads-edge](leads-edge.md), [leads-desk](leads-desk.md): What held at 13b75d06, and what the testers had no time for.
- [audit](audit.md): The code, read against what it relies on, and run with real power cuts.
- [attacking-lanes](attacking-lanes.md), [review-of-lanes](review-of-lanes.md), [lying-homes](lying-homes.md): Attacks on the lanes, and what each lie costs.
- [trial-of-old-disks](trial-of-old-disks.md), [trial-of-recoveries](trial-of-recoveries.md), [trial-of-the-desk](trial-of-the-desk.md): Old disks, recoveries and their followers, on the real programs.
- [trial-of-archives-and-clients](trial-of-archives-and-clients.md): Archives, clients and the upgrade.
- [last-storms](last-storms.md): The storms before the fifth release, judged by a second checker.
- [trial-of-relaying-and-contests](trial-of-relaying-and-contests.md), [trial-on-bridges](trial-on-bridges.md): Relaying, contested keys, tokens and filters.
- [transport-trial](transport-trial.md): What held when a tester tried the transport, and what did not.
- [security-trial](security-trial.md): The transport read as an attacker would, and its parsers fuzzed.
- [second-reading-of-delivery](second-reading-of-delivery.md): A verdict on each fault test that changed with the transport. Two had hidden a bug.
- [trial-of-the-speed-work](trial-of-the-speed-work.md): What got weaker for speed, and which tests pass only by their seed.
- [manual-trial](manual-trial.md): The manual, followed from the package to a recovery, under systemd.
- [routers-trial](routers-trial.md): What held when a tester tried routers, BGP-LS and fetching ahead.
- [services-trial](services-trial.md): What held when all faults of forwarding were mixed, and what did not.
- [protection-trial](protection-trial.md): Local protection, tried with real packets.
- [writes-trial](writes-trial.md): Applications' writes under faults, and what a stolen key could do.
- [rounds-trial](rounds-trial.md): The hierarchy, paced rounds and shared calls, tried with new seeds and two controllers down.
- [black-box-trial](black-box-trial.md): The promises, checked from outside with a second checker.
- [parts-and-owners](parts-and-owners.md): The replica and the reporter split into parts, one owner for saved and fresh, and why the goal in lines is missed.
- [shorter-manual](shorter-manual.md): What left the manual, and where each fact went.
- [trial-of-daily-work](trial-of-daily-work.md): Bandwidth, histories, simulate, drains, the console and upgrades, tried from the manual.
- [second-reading-of-the-last-changes](second-reading-of-the-last-changes.md): A verdict on each changed test, and what the shorter manual had lost.
- [second-reading-of-the-answers-and-tags](second-reading-of-the-answers-and-tags.md): A verdict on each changed test. Three had become weaker, and were mended.

## Superseded

| File | What no longer holds | Superseded by |
|---|---|---|
| [leader-window](leader-window.md), [escalation](escalation.md) | All | [lanes](lanes.md) |
| [quicker-failover](quicker-failover.md) | Lingering in the old term | [where-a-burst-waits](where-a-burst-waits.md) |
| [changing-leader](changing-leader.md) | Its timers, and giving way to a nearer leader | [quicker-failover](quicker-failover.md) |
| [national-failover](national-failover.md) | The reach of a lane | [bursts-in-one-commit](bursts-in-one-commit.md) |
| [stated-limits](stated-limits.md) | Its first limit, of old disks | [old-disks](old-disks.md) |
| [admitting-changes](admitting-changes.md) | What it left open about signed changes | [changes-that-expire](changes-that-expire.md) |
| [homes](homes.md) | Hedges and scouts | [one-timer](one-timer.md) |
| [backup-calls](backup-calls.md), [dead-connections](dead-connections.md) | All, for switches | [one-timer](one-timer.md) |
| [gateway](gateway.md), [holding-back](holding-back.md), [switch-sockets](switch-sockets.md) | All | [carriers-and-standbys](carriers-and-standbys.md) |
| [overload](overload.md) | Who waits | [holding-back](holding-back.md), and then [carriers-and-standbys](carriers-and-standbys.md) |
| [sealed-datagrams](sealed-datagrams.md), [crowds](crowds.md) | Keys that came by TLS; the costs | [hello](hello.md); [polled-sockets](polled-sockets.md) |
| [bonds](bonds.md) | The gates' leases | [link-tokens](link-tokens.md) |
| [service-paths](service-paths.md) | The cycle and the colours; the agenda | [acknowledged-sweeps](acknowledged-sweeps.md); [pacing-paths](pacing-paths.md) |
| [naming-the-waypoint](naming-the-waypoint.md) | The firewalls' numbers | [waypoint-names](waypoint-names.md) |
| [national-services](national-services.md) | The order of repairs; the rule for congestion | [rounds-in-a-disaster](rounds-in-a-disaster.md) |
| [repair-speed](repair-speed.md) | Its figures | [national-services](national-services.md) |
| [application-interfaces](application-interfaces.md) | Its drills | [writes-under-load](writes-under-load.md) |
| [words-and-repetition](words-and-repetition.md) | Heads and barriers, left twice | [parts-and-owners](parts-and-owners.md) |
| [route-search](route-search.md) | All | [route-bounds](route-bounds.md) |
| [kept-blocks](kept-blocks.md) | Leaping over a gap for good | [filling-gaps](filling-gaps.md) |
| [block-cost](block-cost.md), [highest-rate](highest-rate.md), [collector-threads](collector-threads.md) | The tuning of Go's runtime | [runtime](runtime.md) |
| [early-receipts](early-receipts.md) | That every receipt comes early | [one-meaning-of-saved](one-meaning-of-saved.md) |
| [ci-queue](ci-queue.md) | What is played again | [strict-gate](strict-gate.md) |

Wherever a file speaks of a pardon's nonce, [pardon-by-new-key](pardon-by-new-key.md) supersedes it.
