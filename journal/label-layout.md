# The service's label stays as it is

## The problem

Tenants, several waypoints in order, and numbers with no limit are to come, and the label's 64 bits are all in use. Each earlier change of layout had paths laid again, and one let
[old labels pass for new](bugs/old-label-passes-for-new.md). So the layout was to be settled once, together with protection.

## Options

Neither of the first two was built.

| Option | Why not, or why |
|---|---|
| New fields for a tenant, a generation and a count of waypoints | They would come out of the rank or the waypoint's name. A generation of a few bits wraps. Every path would be laid again at the upgrade, and those under a policy dropped meanwhile. |
| A second MPLS header for 20 more bits | With a bypass that makes three, which is all that Open vSwitch carries, and 4 more bytes on every packet. |
| The same bits, with the number standing for more | Chosen. |

## How each fits

[tenants](tenants.md) and [several-roles](several-roles.md) say what was built. The second **supersedes** the new numbers for a changed list of roles.

- **Tenants** need no bits. A port and a VLAN belong to the first and the last rule. In between, and in an appliance, the number tells services apart, whatever their prefixes.
- **A generation** is a new number. A service already takes one when its ends change.
- **Several waypoints.** A label names the *next* waypoint, whose rule hands the packet to its filter and, after that, gives a label that awaits the one after. A policy of k roles divides the 511 ranks into k bands, so one rule still shows
  which role its waypoint must have. Three roles leave 170 ranks for each leg. A later leg does not show who filtered in an earlier one. So such a service takes a new number whenever its list of roles changes, or one of its waypoints loses its role.
- **No limit on numbers.** The limit of 1,048,575 is the plan's way of counting, and not the label's. The 27 bits hold 134 million at once. A number may be given out again when the view has no rule that bears it, and the switches
  that could have been sent one have acknowledged a later time. A recovery must still move on to numbers that the lost history cannot have used. [service-numbers](service-numbers.md) has what was built.

## The upgrade

Rules with the labels of 4f6cd8d mean what they meant, so none is laid again. They cannot pass for a label of several waypoints, since no number that has had one role is ever given a list. The labels of earlier releases with the stages 1 to 4
stay ill-formed and are removed at once, and those stages must stay unused. A bypass's label is below 2^20, and so has the service number 0. It is told from a service's low 20 bits by the bottom-of-stack bit, and a driver drops one that it has no rule for.
