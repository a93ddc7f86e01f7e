# Labels name a waypoint by its key

## The problem

A label named its firewall by the switch's number, modulo 16,383. [Two switches could share a name](bugs/unread-firewall-keeps-path.md), and a recovery that lost an enrolment
[gave a number out again](bugs/lost-firewall-number-reused.md). Two tests of whether a switch might be on a path narrowed both, and closed neither.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| The whole number | It ends sharing, but not reuse. |
| The number and the epoch of its enrolment | The plan would need a new field. 17 bits and 7 leave none for the rank, and with fewer, two epochs pass for each other. |
| Waypoints' own numbers, from a run for each epoch | Any role can be a waypoint, so each run needs room for every switch, or limits how many can be enrolled after a recovery. |
| A generation for each service | A recovery must raise them all, which drops every path under a policy until its switches are back. |
| 20 bits of the switch's first key, or the next free name if an older switch has those | Chosen. It needs no record. Switches never leave the plan, so no two of a plan share a name. |

A hash had been weighed before, and refused because half of 12,000 switches would have had a namesake. Taking the next free name removes that.

## What is left

A switch whose enrolment was lost can still share a name with one that is enrolled after the recovery. Each such pair has about one chance in a million. For harm the newcomer must be a firewall, the lost one must have ceased to be, and its path must be out of sight.

## What it costs

The bits come from the form, which the stages 5 to 7 make needless, from the rank, which has 9 for 11, and from the salt, which has 4 for 6. So a path under a policy has at most 510 switches, and nested detours use up its ranks sooner, after which it is laid again whole.
Each controller keeps a map of the names, which grows only when switches are enrolled.

No earlier label under a policy is kept, since none passes a filter. That deleted the code which kept and renamed the fourth release's paths. A path under no policy keeps the labels of 4f6cd8d; one that still has the fourth release's is laid again.
