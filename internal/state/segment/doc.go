// Package segment is what controllers may tell a switch to do with a service's packets. It is segment routing with
// adjacency segments only, and knows no encoding: that is the driver's.
//
// A path is a chain of legs. The switch at which a leg starts writes all its hops into the packet, so the switches on the
// way hold no rule of the service. A leg ends at a waypoint, at the egress, or where the header has no room for more.
// There one [Rule] takes the packet, and starts the next leg or delivers it.
//
// # Safety
//
// Every rule is a permit, and what no rule takes is dropped. Each was right at some version, since f+1 controllers signed it.
// So these hold under any subset and any mixture of old and new rules, wherever an [Adjacency] leads:
//
//  1. No loop. A hop uses up one of the header's, a rule starts only a later leg, and a packet on a [Backup] takes no other.
//  2. No missed waypoint. A leg's end takes only its [Leg], whose tag only the rule before it writes. A backup skips no leg's end.
//  3. No other tenant. A Leg names the service and binds its ends, and an ingress rule never takes what a narrower [Claim] covers.
//  4. Nothing avoided is crossed. An adjacency's number and a [Class] never change their meaning.
//
// # Entries
//
// Each part of a [Table], and each [Condition] of a switch, travels as an [Entry] in a flow. So it is decided, reported,
// proved and surveyed as any flow is. An agent keeps what it was told in [Decided], and reports the entries that it has installed.
package segment
