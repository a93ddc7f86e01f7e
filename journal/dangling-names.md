# Names that match nothing

## The problem

Services name links, ducts and partners, and switches name regions. A name was checked when its own row was written, and one that matched nothing later meant "no limit". Model testers moved a service into the duct that it was to avoid, and put both halves of a pair on one path.

## Links and ducts

| Option | Verdict |
|---|---|
| Refuse any change that takes away what a service names | Chosen for the operators' services, in `Admit`, so stored blocks replay. For applications' it would let any of them veto a rewiring. |
| Displace the applications' services in that block | It would read every service at each change of wiring, while reports wait. Not built. |
| A dangling name allows no route | Built, and taken out within the hour. A model tester showed that it [stopped services at the upgrade](bugs/upgrade-stops-service-with-old-name.md), whose link had been rightly retired. |
| The plan records the names that it loses from now on, and only those stop a service | It would be safe, and spare the upgrade, but retiring an avoided link would stop its services. |
| The plan records where a lost name lay, and it goes on standing for that | [Chosen](bugs/renamed-duct-not-avoided.md) for the applications' services, from rules 5 on. |
| The preview names each service that loses a name, and `apply` objects to any more | Chosen for the applications' services before rules 5, and for a name that comes to mean another link. |

A name can also come to mean another link, when its port is wired anew and the old cable moves. The preview lists a service that may then use either port of a link which it had to avoid.

**Cost.** Operators who sign a change that the preview names do lift an application's constraint. The service's status [says so](bugs/avoided-link-goes-untold.md).

## Regions

No test of likeness can tell `dc11` from a real neighbour of `dc1`. So a row must name every region, with `none` if it has no policy. The plan does not keep those rows, so the desk asks once: when the region is new, or the first policy comes.
As [once before](bugs/mistyped-region.md), the first form of this refused the transit region round a firewall, which a case of the released programs founds with no row. A region with a firewall now passes, unless it begins like a named one.

**Cost.** A folder with policies and an unnamed region needs that row, or `--force`, to found a cluster. So does an export of such a plan.
