# The figures of this release

Many targets had not been played since the switches' transport changed. [runs/final.csv](runs/final.csv) has every drill that was then played, with its commit and seed, and [performance](../docs/performance.md) sets them beside the targets.
All passed the checker and lost nothing. Most rows have one run where three were wanted, and none was profiled.

## How they were played

Each series had a fresh 32-core EPYC virtual machine, without AVX-512 IFMA. The host's wait is how long all its cores waited during the whole drill, load and check included; on the fourth machine it covers a pair of drills.
It matters: `grid-with-dc3` had a p99 of 12.8 s with a wait of 1,414 s, and of 386 ms with one of 2 s, though on a later commit.
4f6cd8d was played with [five commits of the lab](national-drills.md#two-crashes-at-each-burst) picked onto it, for the fault `crash`. The writes were played by `--writes 5000`, before that drill had a name.

## What is known of the misses

| Miss | What the runs show |
|---|---|
| The hurricane, with no faults | Its one great burst is over 1% of the updates, and so sets the p99. With seed 144 that second had a p99 of 367 ms, the other bursts' 202, and most others' 100 to 145. |
| Two liars | It was 5 to 7 s [before](national-on-one-machine.md), on another machine. With seed 141 only the great burst's second is over 500 ms. That run's longest gap reads 3 s though no update waited 1 s, which I did not explain. |
| Crashes with 200,000 services | Controllers took up to 8.1 s to vote, and the next two crash 7 s after their start. So the quorum was probably lost at the third burst: nothing committed for 1.5 s. Earlier seconds had a p99 of 215 to 1,123 ms. [Earlier builds on a Xeon](national-on-one-machine.md) had 507 and 700 in all, and a regression is not ruled out. **A change of rules broke one working path** (seed 152), which I did not trace. |
| All seven crash | The simulated switches take 11 to 13 cores in place of 7, and run 2 to 4 s late, while a controller stays at 2.6. The change to retries in 75a27fe6 did not cure it. |
| 50,000 updates a second | Seven controllers at 2.7 cores and the harness at 10 fill the machine, so this is no limit of a controller. With reports signed beforehand, one holds 54,500 on 3 cores. |
| The same on the tenfold network | The machine is full again, but here reads fail too, and leaders change with no fault. With crashes nothing commits for 12.8 s. |
| Every lie in turn | The worst 5 s hold the start of `cram`. The switch whose key was stolen had a median wait of 5 s, and a longest of 108 s. I did not trace either. |
| The reference storm | Seconds with no burst have a p99 of about 52 ms, and the bursts set the rest. It is no quicker than 4f6cd8d, and it loaded in 8 to 12 s against 7 to 12.5. With crashes every run is quicker than every one of 4f6cd8d. |
| CometBFT | Both use about 2.7 of their 3 cores at their highest rates. [An earlier profile](runs/peers.md) found most of that in work that they share. The host's wait was 6 s. |

**A wrong try.** `rate-30k+cores-4` gives the controllers 28 cores and leaves the simulated switches 4, where they need 8. It measures only them.

**Not played:** 8 cores for a controller; the grid's failure, pauses, cuts, lies and nine controllers with services; the other shapes of network; twice the services; etcd.

The fifth release, played in turn with 5602b9c6, had a p99 of 108, 93 and 96 ms in `storm`, and 241, 226 and 248 with crashes.
