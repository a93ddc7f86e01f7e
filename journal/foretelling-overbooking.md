# Foretelling who finds no room

`simulate`, previews and a drain's guard took no notice of capacity. A tester (a model) drained a duct onto a link of 500M with 950M sold: the command succeeded, and services stopped 30 s later.

The first design restated placement. It is described first, and [was replaced](#the-controllers-own-rounds). Its code is in 17bc9f12.

## What was foretold

The end of what the controllers do: each broken service, earliest first, takes a path with room. One that finds none overbooks its cheapest route. Up to eight of that link's users try to make way, and otherwise it stops.
`no_room` names those, and `overbooked` their links. `lost` kept its meaning. A service that is lost keeps its room, as it does in the view.

The search is the deriver's own, which moved to `internal/state/room`. The deriver's property test gave the same tallies, to the packet, before and after the move.
Running the deriver itself on paper was not tried: it needs a view with rules, and settles over hundreds of rounds for each of 226,821 failures.

## Speed

The reference network with 100,000 services that all have a bandwidth, and a tenth of the links in use exactly full (`gen meridian --services 100000 --bandwidth`). The paths have 986,020 hops, so the failures break about two million.
Single runs of the computation alone, in CPU seconds with the loading of the files, on a machine whose load was four times its cores.

| Design | Seed 771 | Another network, with a duct for each pair of regions | Failures that leave no room, at seed 771 |
|---|--:|--:|--:|
| The deriver's search for every broken path, then its shedding step by step | 732 | | 7 |
| The same search only where local detours do not prove that all fit (25ecec42) | 409 | | 8 |
| Where over 16 break, each keeps its ends and takes the fewest hops with room between them | 68 | 158 | 6 |
| And a cut that left one service no room is tried first for the next | | 65 | |

- **Wrong guess:** that a reroute costs the 35 µs that it does on an empty network. Among full links it takes several searches, and each has poor bounds. Eight core switches took 235 of the 409 s, and one of them a minute on its own core.
- A router avoids a link both ways, and a link is full one way. So the detours have a search of their own, breadth first from both ends. It finds room whenever a way has it, and may take other room than the controllers would.
- So large counts are estimates. The five worst failures had 11,875, 7,199, 6,324, 6,244 and 2,634 services with no room by the first design, and 11,472, 7,341, 6,500, 5,274 and 2,641 by the third.
  Two marginal ones had 178 and 140 by the first, and 699 and none by the third. Nobody has failed a core switch of this size under the real deriver to compare.
- I tuned on a network with no ducts. The tester's had them, and took 87 s of wall time. A cut is exact, since its lanes are asked again for each service. That row also has a change in which side searches next, which was not timed apart.
- Two fifths of what is left is the cheapest route of each service that has no room, which only names the overbooked links and notices room that broken paths hold.

Against four running controllers, on seed 48213, which no tuning used, and with all reads:

| Command | Cores | Wall, s | CPU, s |
|---|--:|--:|--:|
| `simulate --json`, before the cuts | 10 | 19.4 | 83 |
| `simulate --json` | 10 | 10.3, 11.6 | 39, 42 |
| The same | 2 | 19.5 | 33 |
| `drain --dry-run` of the worst core switch; of an aggregation switch | 10 | 14.3; 12.6 | 21; 17 |
| The drain of that core switch, refused | 10 | 7.3 | 9 |

The tester had `plan draft` at 19 to 24 s of CPU with capacities, from 13. It searches for every service once more, and could use the ways that the preview has found.
A service with both constraints and a bandwidth always takes the deriver's search, for each failure on its path. Thousands of those were not timed.

## Where the services lie

My first version placed all services afresh, in order. Its test against the real deriver agreed, because it used networks with no past. The tester then got wrong names in four drains of five:
even on a new cluster the paths depend on which links came up first. So `simulate` and a drain now read the services' paths.

| Trials against the real deriver, 400 small networks | Foretold a shortage | Named a wrong service, or missed one | Foretold nothing, and one stopped |
|---|--:|--:|--:|
| No past, placed afresh | 58 | 5 | 0 |
| After two failures and two raises, placed afresh | 85 | 28 | 5 |
| The same, by the paths that were read | 86 | 10 | 3 |

On the tester's network five drains on five new clusters then stopped exactly the services that were named, in three different outcomes.

I did not trace the ten. A status names switches, so it tells neither which of two parallel links a path takes, nor the former bandwidth of a service that was not raised. Both are guessed.
The controllers also go by number among paths that changed within 10 s of each other, which is not foretold.
The tester confirmed both: with 25 s of quiet first, three drains and a lowered capacity stopped exactly those named. Within 8 s of a move or the boot, three of four stopped others.

- **A plan's preview still places afresh,** since its file must give every signer the same answer, and does not carry the paths. They would add a few MB to its 13.
- A drain waits 10 s for the paths, and otherwise places afresh too.
- `Client.Copy` has the exact links and rates. It works neither through a mirror nor at a held version.

**Tests.** `TestSimulationsAndPreviewsNameTheServicesThatTheControllersStopForWantOfRoom` allows one trial in twenty to differ. `TestRepairsOnPaperAreLawfulAndKeepWithinTheCapacities` checks the detours and cuts against a plain search.
It caught a stopped half of a pair being put back on its partner's path.

## The controllers' own rounds

The copy was 780 lines, and testers (models) showed three more ways in which it named the wrong service. Each came from a fact that it did not have.

| Option | Why, or why not |
|---|---|
| Put exact links, rates and rights in the status, and keep the copy | It would still be a second controller, and would be wrong again at the next change of the first. Not built. |
| Ask the controllers | A reader could make them compute for minutes, and f+1 of the new release would have to agree. Not built. |
| Put the tables in a change's file, so that each signer rehearses it | Tens of MB more, for no more trust: no signature covers them. Not built. |
| **Read the tables, and run the deriver on them in `cairnctl`** | Chosen. The file keeps the result, and `apply` works it out again. |

`view.Sketch` makes unsigned versions, and `paths.Rehearsal` decides their rounds until nothing is left to do. It lays no backups, and skips idle time.

### The controllers had no one answer

With the same code on the same facts, trials were still wrong. The test plays the real side at an uneven pace, and who found room depended on when the rounds fell.
These are the seeds 1 to 512, of which a quarter have 120 services on about ten switches. The rows add up, but for the last.

| Change | Wrong trials |
|---|--:|
| None (seeds 1 to 256 only) | 8 of 256 |
| A round's repairs go by rank | 15 |
| Services with a bandwidth leave their backups together, and not each in its review | 19, in a run that was cut short |
| Links are relieved in a fixed order, a victim is spared that fits once the others have gone, and paper's first round comes at once | 6 |
| The forecast names a half of a pair that is left no path, though no rule says that it lacks room | 4, by the traces of two of those six |
| All of that, but without the leaving together | 14 |

**Wrong guess:** that the order of repairs was the cause. By itself it gained nothing. The four that are left all have 120 services: see [large-shortage-depends-on-timing](bugs/large-shortage-depends-on-timing.md).
So the test plays its trials of 12 services at an uneven pace, and those of 120 at the rehearsal's. It allows none to be wrong, but either half of a pair may be the one that stops. Of 512 such trials 2 large ones still differed, which I did not trace.

The comparison also found [two](bugs/stopped-though-room-was-freed.md) [faults](bugs/pair-makes-way-for-ever.md) of the controllers' own.

At first the services left their backups in the very next round. On starved cores a link then blinked in a case, and a service that followed its reverse's firewall overbooked, and was stopped for good.
I read that from the case's log, and did not trace it. They now wait 1.2 s. The table's counts are from before that.

### What it costs

Single runs, in CPU seconds, on 12,000 switches with 20,000 sold services. The copy placed them afresh, which its time includes. Neither has its reads, which I did not time.

| | The copy | The rehearsal |
|---|--:|--:|
| The drain of an aggregation switch; of a core switch | 3.2; 3.4 | 1.5; 50 |
| Every link; every duct | 6.5; 4.7 | 48; 34 |
| Every switch | 6.3 | stopped after 200 |
| Most memory, MiB | 140 | 440 |
| 120 switches, 400 services, all failures | 0.05 | 0.8 |

Ending a rehearsal as soon as nobody lacks room took the links from 93 s to 48. Nine tenths of the core switch's drain are the controllers' own searches round full links, so a faster search is what is left to gain.
I did not run 100,000 services.
