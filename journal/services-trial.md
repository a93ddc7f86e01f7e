# An independent trial of the controllers' forwarding

The builders' seeded tests each vary a few things. This trial mixed them all over the real deriver: cuts, ducts, drains, roles, moved services, stalled and wiped switches, recoveries and skipped rounds.
It judges the status by following the reported flows under each single cut, with code of its own. That is `TestTurmoilLeavesTheStatusTrueAndNothingUndone`. It runs few seeds; after changing a cache, run some hundreds.

## What did not hold

| Bug | Found by |
|---|---|
| [repair-depends-on-cached-islands](bugs/repair-depends-on-cached-islands.md) | 2 seeds in 400 |
| [bypasses-never-swept](bugs/bypasses-never-swept.md) | 1 seed in 100, and reading |
| [bypass-waits-for-full-table](bugs/bypass-waits-for-full-table.md) | a directed test |
| [shared-duct-misread](bugs/shared-duct-misread.md) | reading |

After the fixes, the three failing seeds and 400 new ones passed.

## What held

- No seed had a loop, or a status that claimed more than the reported flows did.
- A switch that reported false protections, ring rules and acknowledgements broke no path and no round's purity, in 60 seeds.
- A driver that does not fail over was sent no bypass, and its services were repaired at once.
- Two drills on a busy machine had no violation and no path broken by rules. All services ended protected and on their routes, within 15 s of the storm. One had 1,500 services. The other had 400, with ducts, two `bad-route` liars and a killed leader.
- Of 58 ways to save a `links.csv` with ducts, none was silently misread.
- Six planted bugs, in the acknowledgements of sweeps, joins and the agent's barrier, were caught. Two more passed the directed tests: keeping a routeless path on a drained link, and letting an old path stand in under another policy. Each has a test now, as has the lab's excuse for a loss of power.

## The upgrade

Four controllers of 4f6cd8d with 200 laid services were restarted as the new release. The plan's export was the same, and the 119 services under no policy went on counting as carrying.
The 81 under a policy counted as in breach while no new agent ran, since their old paths have no [filter step](filter-step.md). So those paths do not carry over. With new agents, all 200 carried.
Simulated switches lose their tables when their process ends, so this says nothing of packets during an upgrade. Those of the old run folder do not fail over, so they got no bypasses.

## Left as it is

- A link that fell 8 times, 12 s apart, kept a service off its route for 49 s after its last return; with 7 falls, 26 s. That is [the damping](flap-damping.md) at work.
- A bypass with no other way stays on a drained link, and counts as protection.
- `service status` holds the rounds' lock, and then rests nine times as long, up to a second. Its effect on repairs was not measured here.

## Not tried

The reference and national sizes; ring rules' removal while an agent stays paused for good; a directed case of a flapping link whose only bypass shares its duct. No test asserts that the liar's rules include a looping bypass.
