// Package paths decides the switches' entries: the rules of each service, the backups of each hop, and the members of each bundle.
//
// What it decides is a function of a version and of the times of those before. A [Deriver] remembers only what it could read
// again from the version, so a controller that has restarted, or skipped versions, agrees with the rest. For the same reason
// no bound on a round's work depends on what is remembered.
//
// # A round
//
//  1. Whatever the plan forbids is removed, revoked switches are shut out, a path with new constraints gives up its backups, and nested claims and bundles are put right. None of that waits.
//  2. Services that have a right to room, and no path, take that room. See room.State.
//  3. A broken backup that is in use is mended, which is one entry for all its services.
//  4. Each service that still does not deliver gets new hops, or else a new chain. So do new services with no bandwidth.
//  5. Moves that have begun go on, and a service whose reverse has other waypoints follows it. See [duplex].
//  6. Overbooking is undone, and the room that is left goes to those that ask for it, by rank.
//  7. At a pace that the weather sets, backups are laid, paths are compared with their routes, and retired chains are removed.
//
// # Late decisions
//
// A switch may take a decision at any later time, though never after a newer one, or it may miss it. Every step names what it replaces.
// Package segment says why no mixture of entries misleads a packet. These three rules keep a mixture from losing one:
//
//  1. A working path changes its hops by one step, which needs no other. To change its waypoints it takes a new chain, and the ingress
//     turns to that only once the view has all its other rules.
//  2. Each write of the ingress rule retires every other chain that the view has. A turn to one of those names the rule that has
//     gone, and so can no longer take effect.
//  3. Only retired chains are removed, unless the plan forbids them.
//
// The first holds for a broken path too, which may heal before the ingress takes its step. Only a service with no chain gets all its rules at once.
//
// A chain of a former number, former constraints or a former last switch stands in for its successor while it is lawful.
// So does one whose tags are of a former seed.
//
// Under constraints a chain's hops never change, so a packet never takes one leg of one path and the next of another. The two of a
// diverse pair also reserve their ways before they use them. See [pair].
package paths
