# Taking both directions through the same waypoints

## The problem

A stateful filter drops every reply that comes by another firewall, and both services show as protected: [the bug](bugs/directions-take-two-firewalls.md).
A tie between routes parts them for good. A change of cost parts them until each has had its own re-optimization, and a storm puts that off.

## Options

| Option | Verdict |
|---|---|
| Break ties the same way from both ends | It would change what `cairnctl route` answers, and does nothing for constraints, repairs or the time between two re-optimizations. |
| Always search from the lower end, and turn the route round | It needs no index, but has the last three faults too, and moves services that have no reverse off the route that is shown. |
| Lay the two together, as a diverse pair is | A tenant may have thousands of services, and one dead ingress would hold up the other direction. |
| One service leads, and the rest follow the waypoints of the chain that it uses | Chosen. It needs no new entry and no memory, since the leader is chosen from the view. |
| Follow the leader's staged chain | It would save a commit, but a leader whose ingress is deaf never turns, and the two would stay apart. |

While none delivers, or the leader's waypoint fails, a follower searches for the leader's route and takes those waypoints. So both are laid, or repaired, by the same ones in the same round.

**A wrong guess.** At first any service with a chain could lead. On 3 of 200 seeds one that did not deliver held its reverse on a detour, at up to seven times the cost. Now one that delivers comes first.

## Measured

In the deriver's test, with turns of re-optimization 31 rounds apart, a change of cost parted the two for 31 or 32 rounds before, and at most 3 now.
The property test has a second history, in which half of the writes are reverses. Without the change, 2 of its first 16 seeds end with a service and its reverse apart.

## Not done

- The leader heeds the constraints of one follower, for four searches. Services with three kinds of constraints can stay apart, though one firewall would suit all.
- Two diverse pairs that hold each other's firewalls do not swap them, since one half would have to stop.
- Status does not say that a service and its reverse are apart.
- `off_route` in a drill now allows a way by the reverse's waypoints, but still ignores a service's own constraints.
