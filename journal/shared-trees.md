# Paths with bypasses, and not a tree for each destination

## The problem

With a path for each service, a repair costs as much as the services that it moves. The other known design makes a service one rule at its first switch, and has the core hold a tree for each last switch and each waypoint.

## The model

Commit 98e8a80f has it, as `lab/bench/trees`. It counts rules over the real routes of the national preset, with 200,000 services and seed 1. It has no deriver and no switches. Its trees are pruned to the switches that some service passes,
and change a next hop in place, with no care for loops on the way, so its counts for trees are the least possible. A cut takes the parallel links too. *Any* is the mean of 3,000 that carry services, and *busiest* that of five.

| | Paths | Trees |
|---|--:|--:|
| Rules | 2,776,791 | 2,038,967 |
| At the fullest switch | 21,817 | 14,884 |
| Changes to reach the new routes after any cut, which moves 22 services | 248 | 145 |
| After the busiest, 6,842 services | 69,644 | 36,456 |
| After any switch dies, 29 services | 380 | 231 |
| After the busiest, 17,799 services | 199,342 | 109,823 |
| Changes before traffic flows again after a cut | 0, with 532,700 rules of [bypasses](ring-bypasses.md) | 0 only where there is a loop-free alternate, which 868 of 2,000 sampled hops had |

## The choice

Paths stay. Trees save 27% of the rules and 39 to 48% of the changes. I had expected far more, since ten switches are an end of a fifth of the services. But most of the rest end at one of over 100,000 access switches, so most trees carry
a service or two. A repair of trees therefore grows with the services as well, until there are many for each switch.

On rings they would need the same tunnels for protection. They would also lose the rank, which rules out loops under any mixture of rules, and the withdrawal of a path at every hop when a policy changes.

**What is left.** Neither design repairs a dead core switch cheaply. A bypass round a switch would, but it needs the label of the hop after next, so a rule for each service, and must never go round a waypoint. Count trees again at about ten services for each switch.
