# Leads after the change to source routing

Models that ported or tested the new forwarding saw these, and did not follow them up. None has a test.
[testing-source-routes](testing-source-routes.md) has those of the test with packets.

## Read in the code, and not tried

- `plan apply` can say "in force" beside a recent `foreign_flows` fault.
- The plain API's `Switch` gives `forwards: false` until an upgrade is finalized.
- A backup that is not in use counts as ready across silent switches.
- `cairn_switch_faults` counts nothing until the cluster has had a service.
- A paused agent may, when it wakes, briefly write a flow from before a new filter.
- The check that a move's file is current sees only the services that start at that switch.

## Seen, and not traced

- Seed 101097 of `TestPlacementIsTheSameOnEveryControllerAndSettlesWithinTheCapacities` never settles, at 2f475470 and at 0dd39ee7. A constrained service keeps its path, while a second chain is laid for it and retired in every other round. It was the one failure among 250 seeds of that test, and 1,000 of the main one, 500 with recoveries and 500 with reverses passed.
- Four of 64 failovers lost 192 to 1,211 ms, on an overloaded machine. See [seeded-trial](seeded-trial.md).
- On the kernel's datapath, under emulation, the test of a link's return without loss failed once. The seeded trial ended there after 8 rounds, when its controllers lost touch.
- `ovs/role-change-drops-all-paths` once lost 525 packets, at a load near 250. It passed five other runs.
- `go test -race ./client` once crashed inside ThreadSanitizer, in `slot_locked`, with no race reported.

## Not checked any more

On real bridges, no test makes `audit` find a broken backup, a leak between tenants or a filter's loop.

## Two choices of the lead's

| Choice | Why | Outcome |
|---|---|---|
| A link with an MTU under 1,678 carries no service. | One bound for all paths means that no link loses only the large packets. | 1,600 is a common size of circuit, and carried services before. It could carry short legs, if the view knew each link's room and the search heeded it. |
| The client no longer asks an old controller for a link's ducts in a second call. | That code existed only for the last release. | A new `cairnctl` now [calls old controllers liars](first-use-of-the-bridge.md#honest-controllers-are-called-liars). I had not foreseen how that reads in the midst of an upgrade. |
