# A trial of the constraints and the tags

A model, as a tester who wrote none of the code, read 6c6b57cc, 2ade2d36 and 9a78b5af, and tried 817b133d on Open vSwitch in user space. The machine was busy.

## Found

Each is a case in lab/cases/renewal, and its control is right.

| Bug | Shown |
|---|---|
| [line-parts-at-renewal](bugs/line-parts-at-renewal.md) | In 3 of 4 renewals, with 23 to 71 answers lost. It is a race, so the case tries five times. |
| [renewal-sells-down-services-room](bugs/renewal-sells-down-services-room.md) | 2 of 2, and twice more with a waiting service |
| [renewal-locks-full-tables](bugs/renewal-locks-full-tables.md) | 2 of 2 |
| [full-table-keeps-old-tags](bugs/full-table-keeps-old-tags.md) | 3 of 4. The miss came before the case let the first path settle. |
| [recovery-keeps-removed-keys-tags](bugs/recovery-keeps-removed-keys-tags.md) | 2 of 2 |
| [last-releases-state-file-believed](bugs/last-releases-state-file-believed.md) | 2 of 2 |

## What held

Each was run once.

- Nine services had a diverse pair, a diverse pair of lines, `max_cost`, an avoided switch and two full links. The removal of a key lost none of 9,150 packets, and moved no path.
- The same were upgraded from 17bc9f12, controllers and then agents, and finalized. None of 33,550 packets was lost, and finalizing replaced all 24 tags.
- A renewal stopped no service that carried by a backup through a dead agent's switch, nor one behind two dead agents.
- With one full table, a renewal and a cut of 2 s stopped nothing.

## Leads

- With two full tables, a renewal and links that flapped under load, seven of those nine services were down with "a switch lacks its rule". That was seen once, and may be renewal-locks-full-tables.
- Behind two dead agents, a service is called down once the second is absent, though every packet arrives.
- If the ingress's agent is dead and a switch past the waypoint is revoked or unwired, the waypoint takes no other way. 17bc9f12 does the same for a revocation.
- By reading: `pair.targets` stops at the first side that has a target. If that one can never renew, its partner keeps its old tags too.
- By reading: a lost name spares the links beside it by port. If those ports are renamed too, it stands for the wrong links.
- By reading: before finalizing, one class in eight is `Once` by chance, and new agents give its packets only one backup.
- By reading: a path with `max_cost` or a partner gets a new class at each renewal, and has no backups until they are laid again.

## Only read

Two backups under `max_cost`, renamed ducts and links, link numbers in a recovery, and dead appliances and lost filters got no new run.
