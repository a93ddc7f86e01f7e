// Package fact says what lies under a view's root, and checks proofs of it. It
// needs no view, so switches and clients use it too.
//
// # Layout
//
//	0x00                          the version of the rules, and so of all that follows
//	0x01, key                     a record of the plan
//	0x02, member                  a controller's record
//	0x03, member, n               its n-th conviction
//	0x04                          the state of the roll call
//	0x05, switch                  the mark of an absent switch
//	0x08, switch                  the time that a switch has acknowledged
//	0x10, application, 0x00       how far an application's writes are saved
//	0x10, application, 0x01, n    the outcome of one of its newest writes
//	0x10, application, 0x02, sw   the tally of its services at a switch
//	0x10, application, 0x03, age  the tombstone of one that it has removed
//	0x10, application, 0x04, sw   with an age, the mark of such a tombstone at its first switch
//	0x11, application, name       one of its services; the operators' are in the plan
//	0x12, claim                   the application's service that takes some traffic
//	0x13                          the state of the ring of numbers
//	0x14, number                  the mark of a number that is held
//	0x15, switch                  the time that its tombstones want a switch to acknowledge
//	0x16, circuit, application    how many ends its services have at a switch's port and VLAN
//	0x17, span, application, name the mark of a service with a first port, by its switch and prefix
//	0x20, switch                  its adjacency numbers, unless they follow from its wiring
//	0x40                          the seed of the legs' tags, which no switch is sent
//	0x80, switch, 0x00            a switch's stream
//	0x80, switch, 0x80, name      its newest statement about a port
//	0x80, switch, 0xc0, flow key  one of its flows; in table 255, an entry of package segment
//
// Numbers in keys have four bytes, big-endian. All that one report changes on its
// own switch shares a path, and the stream is the first thing to branch off it,
// so a receipt's proof is short however many flows there are. Records have an
// encoding of their own, since protobuf does not promise the same bytes in every
// release. A port's record holds its link's cost in the low 32 bits of a number, whose next bit says
// that the cost is the plan's.
//
// # Queries
//
// A [Query] is written once and runs in three ways. [Read] runs it on a tree.
// [Prove] does too, and keeps a Merkle proof of each thing that it read. [Verify]
// runs it with no tree, and takes each read from the next of those proofs. So a
// proof cannot leave out anything that its answer depends on.
package fact
