// Package forwarding turns the plan's services into changes of the switches' rules.
//
// What it decides is a function of a version and of the time of the version before: of the plan, the
// usable links, and the flows that the switches have reported. A [Deriver] remembers only what it could
// read again from the version, so a controller that has restarted, or skipped versions, agrees with
// the rest.
//
// # Paths
//
// A service's path is whatever the certified rules say, followed from its first switch. When that does
// not arrive over usable links, it is given the cheapest way round each gap, or failing that the route.
// Where the old way and the new part and meet again, the new side is a detour: its rules are added
// under labels of their own, and once the switches have reported them all, the one rule at the fork is
// pointed at them. So a cut touches a few switches, not the whole path. Package rule says why every
// mixture of old and new rules is safe.
//
// A repair that still waits at the start of the cycle is given rivals, which avoid the switches that it waits for.
//
// A link carries a service only if its far end has no fence, or reports a gate for it.
//
// After a recovery, a switch's rules are unknown until it has been surveyed again. A path that leads to such a switch is left
// alone, with all its spare rules, while the links so far carry it. No path turns into that switch.
//
// # Withdrawals
//
// Under a policy, every label of a path names the switch whose filter its packets pass. So one test serves for each
// rule: it stays only while the switch that it names has the role. That needs no knowledge of the other switches, nor of
// the plan that the rule was laid under, which a recovery may have lost. An earlier release's label under a policy fails it.
//
// A path that fails the test, or is seen to evade its policy, is taken away at every hop at once. So are a first rule
// that the plan has dropped, and a removed service's rules. A service that moves takes a new number, so its old rules are a
// removed service's. A switch is sent such work by itself.
//
// # The cycle
//
// A broken path is mended at once. One that works is left alone but for a few moments in a cycle of
// some seconds, which is kept by block time and staggered over the services. At its start the path
// is moved onto the route, if that has become another. After the last chance to move, new labels change
// colour, and a second later the rules of the old colour that are off the path are removed, but for a detour that
// still waits for its turn. That damps flapping links, and bounds the routes computed.
package forwarding
