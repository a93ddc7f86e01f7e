# The journal

The [manual](../README.md#documentation) says what Cairn does now. These files say why: the problem, the options that were tried with their figures, and the wrong guesses.
Each was true when it was written. [bugs/](bugs) has a file for each bug, and [known issues](../docs/known-issues.md) lists those that are open.

Start with [protocol](protocol.md), [lanes](lanes.md), [carriers-and-standbys](carriers-and-standbys.md) and [service-paths](service-paths.md).

## Agreement

- [protocol](protocol.md): Order by chained, pipelined PBFT.
- [lanes](lanes.md): Each controller spreads its own reports, and the leader only orders them. **Supersedes** [leader-window](leader-window.md) and [escalation](escalation.md).
- [certificates](certificates.md): A certificate is a list of Ed25519 votes. BLS aggregates lost.
- [changing-leader](changing-leader.md): What a change of leader costs in a burst.
- [quicker-failover](quicker-failover.md), [two-stalling-leaders](two-stalling-leaders.md): Shorter deadlines where fewer hops are owed, and no deposals in a boot. **Supersedes** giving way to a nearer leader.
- [one-budget](one-budget.md), [volume-is-no-offence](volume-is-no-offence.md): One budget polices each peer, and volume alone is never a lie.
- [late-is-not-lost](late-is-not-lost.md): Resending on timers made congestion outlive its cause.
- [block-time](block-time.md), [drains-and-clocks](drains-and-clocks.md): Block time can come back, and a lying leader cannot end a drain early.
- [pardon-by-new-key](pardon-by-new-key.md): A pardon gives the controller a new key. **Supersedes** the pardon's nonce.
- [rules-version](rules-version.md): The view records the version of its rules, and the wire broke once.

## Disks, membership and recovery

- [write-ahead-log](write-ahead-log.md), [checkpoints](checkpoints.md), [restart](restart.md): The log, checkpoints of only what changed, and a quick start.
- [catch-up](catch-up.md): How a wiped controller votes again while peers lie.
- [old-disks](old-disks.md): A watermark, five peers or a witness shows an old disk. **Supersedes** the first limit in [stated-limits](stated-limits.md).
- [epochs](epochs.md): An epoch exists only with its first certificate, and no version's number is used twice.
- [leaving-an-epoch](leaving-an-epoch.md), [after-a-recovery](after-a-recovery.md): What must outlive a change of members, and what must not outlive a recovery.
- [recovery-from-one-desk](recovery-from-one-desk.md), [voiding-an-order](voiding-an-order.md): A recovery takes three commands, and a later certificate voids its order.

## The view and the plan

- [merkle](merkle.md), [view](view.md), [arena](arena.md): The tree under each root, its rules, and memory that the collector does not walk.
- [national-on-one-machine](national-on-one-machine.md): The whole hurricane on 32 cores, and what still costs time.
- [flat-tables](flat-tables.md): Flows and bypasses in tables with few pointers.
- [plan](plan.md), [plan-changes](plan-changes.md): One set of rules for every plan, signed offline, and how a change reaches running switches.
- [changes-that-expire](changes-that-expire.md): A signed change expires, and can be withdrawn. **Supersedes** the end of [admitting-changes](admitting-changes.md).
- [operator-slips](operator-slips.md), [reading-files](reading-files.md), [import-meaning](import-meaning.md): Refuse a harmful change or a doubtful file, and never guess.

## Switches

- [homes](homes.md), [agent-trust](agent-trust.md), [lying-homes](lying-homes.md): A switch has f+1 homes, and liars among them can neither mislead it nor hold it up for long.
- [sealed-datagrams](sealed-datagrams.md): Keys that outlast a restart, what replays and floods can do, and what a datagram costs.
- [hello](hello.md): Keys in one round trip, and what loading a network costs.
- [polled-sockets](polled-sockets.md): Why nothing is woken for a datagram, and the roofline of a simulated switch.
- [retried-bursts](retried-bursts.md): Why the timer stays at 240 ms, and what a change of leader no longer copies.
- [datagrams-against-the-release](datagrams-against-the-release.md): What the transport gains and costs, run by run.
- [one-timer](one-timer.md): A switch has no sessions, one timer, and credit. **Supersedes** the hedges and scouts of [homes](homes.md), and [backup-calls](backup-calls.md).
- [transport-trial](transport-trial.md): What held when a tester tried the transport, and what did not.
- [trial-of-the-speed-work](trial-of-the-speed-work.md): What got weaker for speed, and which tests pass only by their seed.
- [crowds](crowds.md): Boots, storms and outages on real processes with datagrams, and what is still slower.
- [carriers-and-standbys](carriers-and-standbys.md): When a standby takes a report up, and how credit is granted. **Supersedes** [gateway](gateway.md), [holding-back](holding-back.md) and [switch-sockets](switch-sockets.md).
- [gateway](gateway.md), [holding-back](holding-back.md), [backup-calls](backup-calls.md): Who waits in an overload. **Supersedes** part of [overload](overload.md). It [does not scale](bugs/promise-4-missed.md) to 120,000 switches.
- [small-receipts](small-receipts.md): A receipt is the usual proof, packed into one datagram. A tree for each block lost.
- [delivery-in-the-simulator](delivery-in-the-simulator.md): Real agents run in the simulator, which shows what standbys, credit and the timer each gain.
- [second-reading-of-delivery](second-reading-of-delivery.md): A verdict on each fault test that changed with the transport. Two had hidden a bug.
- [link-handshake](link-handshake.md), [bonds](bonds.md), [boot](boot.md): Both ends sign a link up, and a reboot takes one commit.
- [link-tokens](link-tokens.md): A gate admits only its neighbour's token. **Supersedes** the gates' leases in [bonds](bonds.md).
- [silence](silence.md), [relaying](relaying.md): A silent switch is timed out, unless its neighbours can carry its reports.
- [linux-routers](linux-routers.md): A router's driver applies plain route events, and reads all routes after any other.
- [routers-trial](routers-trial.md): What held when a tester tried routers, BGP-LS and fetching ahead.
- [contested-keys](contested-keys.md): A key with two holders takes its switch out of use.

## Forwarding

- [service-paths](service-paths.md): Ranked labels rule out loops, and a repair is a detour. Most [open bugs](../docs/known-issues.md#lost-packets) are here.
- [acknowledged-sweeps](acknowledged-sweeps.md): Old rules go on evidence. **Supersedes** the colours of [service-paths](service-paths.md).
- [pacing-paths](pacing-paths.md): What a round works on, and the figures with 100,000 services.
- [repair-speed](repair-speed.md): What bounds a repair when a firewall is cut off, and what each change gained.
- [ring-bypasses](ring-bypasses.md): A bypass's label names a ring, whose links share its rules. [shared-trees](shared-trees.md) counts the design that lost.
- [national-services](national-services.md): What 200,000 services cost in the national storm, and what each change gained. **Supersedes** the figures of [repair-speed](repair-speed.md).
- [route-hierarchy](route-hierarchy.md): The services' routes come from a contraction hierarchy, where the network has one.
- [reads-off-the-hierarchy](reads-off-the-hierarchy.md): Readers of any version use the hierarchy too, on thin networks. The worst shapes for those that are still searched.
- [reads-past-a-crash](reads-past-a-crash.md): What a crashed controller cost a verified read, and the three causes.
- [label-layout](label-layout.md): The service's label stays, and how tenants, several waypoints and reused numbers fit in it.
- [application-interfaces](application-interfaces.md): One call gives a write its receipt, a writer keeps to one carrier, and forwarding limits the rate.
- [application-writes](application-writes.md): Applications write in streams of their own, and the operators' services stay in the plan.
- [service-numbers](service-numbers.md): A ring of numbers, and what it takes to use one again.
- [diverse-pairs](diverse-pairs.md): A search by conflicts finds the pairs, and a round bounds the searches by owner.
- [decisions](decisions.md): The controllers sign one root a round, and send changes in place of tables.
- [waypoint-names](waypoint-names.md): A label names its firewall by its key. **Supersedes** the numbers of [naming-the-waypoint](naming-the-waypoint.md).
- [filter-step](filter-step.md): A waypoint hands packets to the operator's filter.
- [tenants](tenants.md): A port and a VLAN on the first and last rules, and the operator's ingress filter.
- [several-roles](several-roles.md): A leg of labels for each role, and the two designs that let a demoted waypoint hide.
- [failover-groups](failover-groups.md): How a bridge takes a bypass by itself, and why fresh cache entries took 500 ms.
- [dead-agents](dead-agents.md): A bridge echoes its tokens, so its gates outlast its agent.
- [flap-damping](flap-damping.md): Each port counts its falls, and paths keep off it for a time.
- [services-trial](services-trial.md): What held when all faults of forwarding were mixed, and what did not.
- [protection-trial](protection-trial.md): Local protection, tried with real packets.
- [writes-under-load](writes-under-load.md): What 5,000 writes a second cost, and what waits when cores are short.
- [writes-trial](writes-trial.md): Applications' writes under faults, and what a stolen key could do.
- [rounds-trial](rounds-trial.md): The hierarchy, paced rounds and shared calls, tried with new seeds and two controllers down.
- [service-status](service-status.md), [judging-services](judging-services.md): How operators, and the lab, learn whether services are carried and protected.
- [open-vswitch](open-vswitch.md): How the agent drives a bridge.

## Reads

- [route-bounds](route-bounds.md): Searches are bounded by the true costs. **Supersedes** [route-search](route-search.md).
- [verified-reads](verified-reads.md), [stale-reads](stale-reads.md), [linearizable-reads](linearizable-reads.md): Which version a read gets, and who vouches for it.
- [mirror](mirror.md), [local-copy](local-copy.md), [mirror-token](mirror-token.md): Following without a vote, and who may read a mirror.
- [bgp-ls](bgp-ls.md): A mirror keeps one metric a link for each peer, and no queue. gobgp's own server lost.
- [filling-gaps](filling-gaps.md): An archive goes back for what it missed. **Supersedes** part of [kept-blocks](kept-blocks.md).

## Speed

- [signature-lanes](signature-lanes.md), [signatures-without-avx512](signatures-without-avx512.md): Cairn checks signatures with its own vector code.
- [national-failover](national-failover.md): The round trip as a setting, windows that hold a burst, and why the national drill still misses.
- [bursts-in-one-commit](bursts-in-one-commit.md): What held a burst to 20,000 reports a second. **Supersedes** the reach in [national-failover](national-failover.md).
- [tcp-between-sites](tcp-between-sites.md): Slow start, the stalls of BBR, and why choosing Reno was a mistake.
- [cadence](cadence.md): Fewer blocks under a light load, what that costs in noticing a failed leader, and why the stored certificate does not ride on a vote.
- [national-on-separate-machines](national-on-separate-machines.md): The same drill on thirteen machines, where its worst 5 s have a p99 of 615 to 937 ms.
- [runtime](runtime.md): Leave Go's runtime alone. **Supersedes** the earlier tuning of it, as in [block-cost](block-cost.md), [highest-rate](highest-rate.md) and [collector-threads](collector-threads.md).
- [baseline](baseline.md), [separate-machines](separate-machines.md), [peers](peers.md), [growth](growth.md), [tenfold](tenfold.md), [cost-of-fixes](cost-of-fixes.md): Measurements, and what each changed.

## How it is checked

- [simulator](simulator.md), [liars](liars.md): Seeded runs of the real replica, with each lie as a wrapper.
- [model](model.md), [lanes-model](lanes-model.md): The models, and what they leave out.
- [drill-harness](drill-harness.md), [storm-generator](storm-generator.md), [checker](checker.md), [packet-census](packet-census.md): Drills on real processes, judged by a separate program.
- [national-drills](national-drills.md): A national network, a crash that sends no reset, and why the harness is still late in a hurricane.
- [flaky-tests](flaky-tests.md): Why tests failed by chance, and what was done.
- [stated-limits](stated-limits.md), [limits-of-the-promises](limits-of-the-promises.md): Each limit that was once called inherent. Several were not.
- [short-manual](short-manual.md): What belongs in the manual, the reference and the journal.
