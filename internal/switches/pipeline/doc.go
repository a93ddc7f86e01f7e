// Package pipeline turns a switch's state into the flows of Cairn's own Open vSwitch bridge. [Compile] is a pure function.
//
// # Losing a flow only loses packets
//
// Every flow is a permit, the matches of a table are disjoint, and a miss drops. Priorities mean nothing. Tables are joined by
// resubmit, which heeds no table's setting for misses, and a resubmit is a flow's last action. So no action depends on what
// another look-up did, and any subset of the flows sends a packet where all of them would, or nowhere.
//
// There is one exception, in [Backup]. A packet whose link is dead tries the backup round the neighbour, then the one round the
// link, and then the link after all. Each of the three is lawful for it, whichever of the others exist.
//
// [Stages] names every table. header.go has the form of a packet on a link, and inspect.go what a filter sees.
//
// # What the driver owes
//
//   - The bridge is secure and has no in-band control. All its ports are protected, so that only these flows forward.
//   - An adopted port has a number from [FirstPort] up, which no other port ever gets.
//   - Meters and groups are set before the flows that name them, and flows that are not wanted go no later than wanted ones come.
//   - A link gets tokens only if it carries [LinkMTU].
//   - On the kernel's datapath, tenants' frames come with [Dot1ADMark], and no filter gets one that misread.go leaves to the driver.
//   - [Tickets] outlive the agent, and a fresh zone is flushed before its flows are laid.
package pipeline
