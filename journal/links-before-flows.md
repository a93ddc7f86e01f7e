# Links never wait for flows

## The problem

A restarted agent learns from its survey which dark ports the view still has up. That survey waited for [the driver's listing](bugs/first-listing-holds-link-down.md), and asked for the ports together with the first page of flows.
Its pages could be [drowned in their own copies](bugs/slow-line-never-resyncs.md), or [thrown away](bugs/reconciles-starve-survey.md). A dead link stayed usable meanwhile.

## The choice

The boot needs only the ports. Ports and flows are two transfers, and each keeps its progress. A large page is asked of one controller at a time, and the driver tells the machine when bytes arrive.

With 20,000 flows behind 192 kbit/s, the view was the switch's after 28 s, in one run on a busy machine. The record alone needs about 20 s of that line. Before, it had not come after 100 s.

## Options that were not built

| Option | Why not |
|---|---|
| Report every dark port at each boot | It needs no survey, but most dark ports were never lit, and each would take a record in the view. |
| Longer timers | No one time suits both a lying home and a slow line. |
| Ask all homes, but none twice | No liar could delay it, but every page would cross the line three times. |
| Wait for as long as bytes come | A liar would trickle for ever. It gets 4 s, the next one 8 s, and whoever was quickest has the next page. |
| Let the survey under way certify a later `Reconcile` | Its pages may be older than the call. |

## The cost

- Two homes that trickle delay a survey by 12 s, where they could by 240 ms. Two silent ones delay it by about half a second.
- A restart reads one more record.
- A `Reconcile` may wait for two surveys.
- A switch that has lost its table has its links up before the view knows of that loss, for as long as its driver takes to list. It takes no rules until then.
