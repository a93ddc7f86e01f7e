# Two slow spots of the first drills on source routes

Both were traced, and neither changed the product.

## No decisions after a restart on starved cores

Seven controllers on five cores installed no decision for 23 s after commits had resumed.

I (a model) guessed that they had lost step: each chooses among the rounds of its last 2 to 5 s, so rounds that take longer might never match.
To see, each logged its rounds and certificates in a drill of 4,920 switches and 40,000 services, with all processes on two shared threads of an AMD EPYC, and all controllers killed at 15 s. It ran once.

| | Seen |
|---|---|
| The first round after the restart | 34.9 to 36.9 s at the four controllers whose logs were read, all for the same version |
| The second | 1.8 to 2.3 s, again for one version |
| Certificates | None for those 35 s, and then some in every second |
| Such a first round alone, in the deriver's harness | 1.9 s of CPU: 0.5 s to judge the services, 0.3 s to read the entries, 0.2 s for searches |

So the guess was wrong. The first round reads every rule, on half of a controller's cores and so here on one thread. That got about a twentieth of a core, while seven controllers and the switches worked off the backlog on two.
More threads would take the time from commits, which that round is meant to yield to. Saving the index with a checkpoint would remove the cost, and add a second copy of the view that could disagree with it. Installed rules and backups forward meanwhile.

## More changes of rules under constraints

One drill gave 2.4 changes for each update, and one after pairs had been sped up gave 4.0. `BenchmarkStorm` is seeded, so it can compare the two charges on one storm.
These are for `-paths.preset demo -paths.services 700 -paths.pairs 50 -paths.avoiding 100`.

| A pair is charged | Changes of rules | For each of 500 plain services | Each of 100 that avoid a switch | Each of 100 halves of pairs |
|---|--:|--:|--:|--:|
| 256 searches, as before | 15,868 | 13 | 32 | 62 |
| 64, as now | 16,607 | 13 | 32 | 68 |

The faster pairs explain 5% here, and not the 67% between those two drills, which were not run again. What is dear is the constraints themselves: any new hops take a new chain, which is five changes with one firewall, where a plain service takes one.
The busiest half took a new chain about every 16 ticks, and several had the same first leg as the one before. A new chain is also how a half gives up or gains a backup.

One true waste was found apart from this. A half whose cheapest firewall installed nothing laid and retired a chain every two rounds, for as long as its partner's backups held the other firewalls. It now asks for room.
