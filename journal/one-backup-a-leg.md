# Keeping several backups within one cost

## The problem

A path's backups are laid one by one, and a switch takes its own with no word from any other. So [two could add up](bugs/two-backups-exceed-max-cost.md) past `max_cost`. Only the last option was built.

| Option | Verdict |
|---|---|
| An even share of the margin for each hop | Sound, and one line. But a path of ten hops would have a tenth for each, and so hardly any backup. The case's path would lose both of its own. |
| Lay backups while their sum in the view fits | Two decisions of different rounds can each fit, and both be taken. |
| Reserve a set that fits in the egress rule, as a pair does | Sound, but each review would search for all backups, and the case's path would keep one of two. |
| **The first backup ends the packet's protection** | Chosen. Each single failure keeps its backup, with the whole margin of its leg. |

## How a switch knows

A new field in a backup would make an agent of 17bc9f12 refuse the whole decision, with its removals. So the class says it: one whose three low bits are set is taken once. An old agent just goes on as before.
Under rules 5 a path with a cost gets such a class, and no other does. Under rules 4 the classes stay as they were, since controllers of both releases decide, and one in eight is taken once by chance. That loses packets only at a second failure on one leg, and status knows it.

The class is in each of a leg's headers, and a switch can change only the outermost. So such a path is cut into legs of one header, which is 20 short hops. The class cannot be carried through a filter either, so the legs share the margin.

## Cost

A costed path's class has 24 bits of hash, or 16 from the sixteenth application on. At the finalizing each such path, and one in eight of the others with constraints, gets a new class, and has no backups until their next check.
