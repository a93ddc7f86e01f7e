# Labels name their firewall

## The problem

A label's stage is cleared only by a switch that had the role when its rule was laid. Roles change, and a recovery can lose the change. A path that leads to a switch whose rules are unknown
may then be sound or not, and the controllers have to choose between a bypass and an outage.

Take a first switch that is back, and sends to b, which is not. In one history b sends on to the firewall. In another, a lost change made b a firewall, and it sends straight to the last switch.
The backup, the plan and the first switch's rule were the same in both. So no rule of the controllers could be right in both, and three fixes had only moved the error about. The fact had to go into the rules.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Drop every path under a policy until all its switches are back | Every firewalled service would stop in every recovery, for as long as the slowest switch takes. |
| The same, only if the order accepts a loss | Every recovery from a backup does. The tests' orders had no terms, so they would have passed while real bridges lost packets. |
| A flow on each switch with a digest of the roles | A switch that missed the lost change vouches for a path that turned behind it. |
| A digest of the firewalls in each label | There is room for about 14 bits, so some two sets pass for each other. And each new firewall would lay every path again. |
| New numbers for the services at each change of roles | That is exact, but drops their traffic whenever a firewall is added. |
| The firewall's own number in each label | Chosen. Where two switches share a name, the doubt can be settled by dropping. A change that spares the path's firewall does not touch the path. |

## The rule

All labels of a path name one switch, and only that switch clears them. A rule that is not on a path which is seen to arrive stays only while that switch has the role that the policy asks for.

That replaced the walk through the backup's rules, the test of whether the plan had changed since the recovery, and the policy's stamp in the rank.

The fourth release's labels name nobody. Keeping them would have kept the old guesses too, so such a path under a policy is laid again at a review. Only about four of a tick's twenty reviews do that.
By arithmetic, 10,000 such paths would otherwise bring 15,000 updates a second just after an upgrade.

## What it costs

- The 14 bits come from the rank, which keeps 11 of 22, and the salt, which keeps 6 of 9. Paths with no waypoint keep the wide form.
- A path that changes its firewall is laid again whole, so it is not mended while its first or last switch takes no rules. A repair keeps the old firewall if the new way passes it, even after another.
- On the `tenth` network with 1,000 services, of which 348 had a firewall, 6,000 random cuts in the deriver's test world took 13,604 changes of rules, against 12,824 before. That is 6% more.
  The time from a cut to its repair was not measured.
- An inherited path under a policy that leads out of sight before it has been laid again is dropped. In a cluster that has ever been recovered, each boot of an agent hides its rules for a moment, so the upgrade has a wait before the agents.

The seeded tests were run once with more seeds: 3,000 for moves that lose no packet, 600 each for two that look for loops and bypasses, and 1,500 each for the two recoveries. None lost a packet that it should have kept, or showed a loop or a bypass.
In four seeds old rules were still being swept after six cycles, and in one on the code before. The sweep spares what a rule of the new colour leads to, so a path whose colours alternate goes a layer at a time.
Such a chain cannot be told from a detour whose turn is on its way, so I left it, and corrected the manual, which had said two reviews.

On real bridges, an upgrade of the controllers under the fourth release's agents laid the path again and lost none of 1,089 packets. That release's `trace` and `audit` followed the new labels.

The tester of labels (a model) timed the drill on real bridges three times for each release, in turns on a busy machine. From a dark cut to the next probe, the medians were 101, 104 and 73 ms
with the fourth release, and 109, 113 and 76 ms with this code. Single cuts took from 17 to 245 ms, so that shows no difference. Thirteen nested detours used up the ranks once, and lost none of 3,223 packets.

## Superseded in part

A label still names its firewall, but by 20 bits of its key and no longer by its number: see [waypoint-names.md](waypoint-names.md). The fourth release's labels are no longer kept.
