# Agents and bridges: the trial, what held, and leads

## Runs of `ovs/seeded-trial`

| Seed | Frames asked for | Faults | New symptoms |
|--:|--:|---|---|
| 1 | 1,000,000 | all | none |
| 2 | 1,000,000 | all | those of `wider-prefix-takes-last-room` and `replugged-appliance-loses-zones` |
| 2 | 760,000 | all | that of `restart-opens-wider-prefix` |
| 4 | 600,000 | `cut cut shuffle fill_table` | that of `replugged-appliance-loses-zones` |
| 2 | 100,000 | none | none |

It reported all nine planted defects (`PLANT=zone`, `port`, `tag`, `twice`, `firewall`, `ingress`, `uplink`, `avoid`, `loop`).
A million frames take about five minutes. A seed does not fix the timing, so one seed can show different bugs.

## What held

- No packet looped, came out twice, crossed a link bare or kept a sender's tag, with `vlan-limit` 1 or 2. No path crossed a switch that it must avoid, and every service carried again at the end.
- IP in LLC/SNAP frames, under an 802.1ad tag or under two tags did not pass a filter's drop, in one run with no control.
- A port with a name of 15 bytes, whose filter was written right after it was added, was shut after a replug, in 4 of 4 tries.

## Leads

- With no fault at all, packets were seen 1,597 times on a bypass at a switch that they must avoid. Likely BFD gave false alarms on busy cores.
- After one run, red had the zone 0xc022 at one firewall and 0xc023 at the other. `guarded.zones` may count a tenant's own lingering pass as taken, and so lose its connections.
- Two tenants whose hashes collide may swap zones when they leave a firewall and return, and meet each other's connections.
- `queue.pop` sends a bar's removal ahead of the removal of the portless rule that it guards.
- Held fragments may leave by a `ct` in the operator's table 0, or on another bridge of the daemon. Several datagrams that complete at once may let a whole one pass a firewall.
- An 802.1ad tag likely enters the service of the 802.1Q VLAN with its number.
- The trial has no applications, changes of policy, policies of several roles, parallel links or lying controllers.

## A later run

At 4002ede3 the trial, with its default seed, counted 16 times that a diverse pair shared a switch, and nothing else that was new. That was [partly the judge, and partly the product](bugs/unreported-turn-joins-pair.md).
