# A trial of the switches' transport

A tester (a model) who wrote none of it checked the promises of [docs/design/switches.md](../docs/design/switches.md) on real processes. The machine was overloaded several times over, so only the rows marked *quiet* had cores of their own, and say anything of latency. Each ran once.
Drills had round trips of 10, 20 and 25 ms, and 120 switches unless stated.

| Trial | Result |
|---|---|
| Every lie in turn by two controllers with a stolen key, 240 switches, before and after most fixes | Nothing lost, no violation |
| Crashes, wipes, rollbacks, pauses and cuts, 1% loss, beside another drill | Nothing lost, no violation. p99 371 ms, and 561 in the worst 5 s. |
| Outages with two liars, and all seven crashing; evictions; each with 1% loss | Nothing lost, no violation |
| Pairs of the lies to switches, 1% loss, *quiet* | Nothing lost, no violation. p99 366 ms, but 637 under `creep` and `rival`, which was then [mended](bugs/liar-holds-back-timer.md#two-such-homes). |
| Cuts 5 s after all seven had crashed, 1,200 idle switches | Repairs took 319 ms at most |
| 40,000 updates a second for 20 s, 1,200 switches, one core for each controller, *quiet* | Nothing lost, 289 MiB at most. Link-downs were **no quicker** than the rest: p99 1,240 ms against 1,237. See [below](#the-peak-rate). |
| An outside record of switches on streams, readers and a mirror, through 26 episodes of faults of processes, disks and links | All 22 rules held. Its checker had to learn that a vote names its roster. I also gave its agents keep-alives of 2.5 s, since its first run, whose harness stood still for up to 5.8 s, saw links down that it had not cut. |
| A stolen key floods one home with 2,400 to 4,200 datagrams a second: link-downs with no credit, forgeries, reports to hold, queries to park | That home took 9 to 33% of a core more, and 13 MiB. Another switch's reports took 6 ms at most. A controller bounds a switch's work, and neither its credit nor its link-downs for each port. |
| A revocation and a new key; recoveries | Held |
| An agent of 4f6cd8d | Refused. The controller logs which to upgrade, and the agent only "no application protocol". |
| MTUs of 1,500 and 576; IPv6 with 1,280 | Held, by fragments |
| UDP dropped from the start; only large datagrams dropped from the start | The agent says to allow UDP |

On the overloaded cores the schedule of crashes once ended with no quorum: a rolled-back controller had not rejoined when two more were wiped. That is three faults.

**Bugs,** all fixed: [liar-holds-back-timer](bugs/liar-holds-back-timer.md), [moved-name-not-followed](bugs/moved-name-not-followed.md), [slow-stream-counts-as-idle](bugs/slow-stream-counts-as-idle.md) and [watch-misses-end-of-hold](bugs/watch-misses-end-of-hold.md).
A switch that returned after 150 s of silence could also be missing from the saved contacts.

**Deleted tests.** Each bug whose test went with the sessions now says what guards it. Four tests were brought back, and one of them failed.

**Not tried.** The drain after an outage on the reference network, anything at national size, NAT, and `tcp_only` on a real bridge. A path that begins to drop only large datagrams would still answer probes, so the agent would not name it.

## The peak rate

That overload certified 7,925 reports a second, and 8e4a8c52 ten minutes later 27,766. I took it for a collapse fed by retries. So I played 10 s of it in turn, on cores of their own, which the rest of the machine still slows.

| Build | Reports a second | p50, ms | p99, ms |
|---|---|---|---|
| 8e4a8c52 | 22,848; 20,254 | 167; 182 | 420; 455 |
| With datagrams, and all else since | 14,826; 13,461 | 249; 274 | 564; 681 |
| The same, with a first wait of 1.5 s | 15,119 | 237 | 552 |

Retries are not the cause. The updates all but fill the core in both builds, and whatever else takes a little of it leaves fewer and fuller reports. In four controllers' profiles of 10 s each:

| CPU, s | 8e4a8c52 | Now, with 65% of the reports |
|---|---|---|
| Reading from and sending to switches. Each report now reaches three controllers. | 4.2 | 4.5 |
| Finishing a block's tree | 8.4 | 9.6 |
| Deriving rules, although there are no services | 0.75 | 2.0 |
| Handshakes | | 0.6 |

None of this is mended. The derivation would be the easiest to spare.
