# Foretelling which services stop

## The problem

The desk had three tests of whether a service has a path: a route between its switches, connected parts, and one for shut gates. None knew constraints, pairs or a tenant's port. Six cases stopped a service with no word.

## The choice

Previews, `apply` and the guard of a drain now share one comparison, which asks `lawful` for every service's way before and after.
A drain is judged at each end of another drain, so its guard first leaves out the services that surely keep a way: those with no constraint, whose ends and roles stay connected by open links. One that has a way at the start is not searched for again. With 180,000 links, 100,000 services and 100 other drains, an early form took 16 s on three busy cores.

A seeded test runs the controllers' rounds on random networks, makes one of eight kinds of change, and follows each service's packet. Over 600 seeds 1,061 services stopped, and the desk had named each. It named no other that carried, but for halves of pairs and paths within one switch.

## What it does not see

- A pair that already has only one path may change which half takes it. The test found three such swaps in 300 seeds, and now allows them. The desk does not read the installed paths, and to name such a pair each time would refuse every drain in the network.
- A table that is full, which the view does not show. Absent, restored and [crowded](bugs/drain-misses-crowded-switch.md) switches are allowed for.
- A service that still crosses a link which the view has down, because its agent is dead.
