package vswitchd

import (
	"context"
	"fmt"
	"time"
)

// userspaceDatapath is the name of the one that all of a daemon's userspace bridges share.
const userspaceDatapath = "netdev@ovs-netdev"

// A bridge forwards by a cache of its flows. After a change it rewrites the entries' actions in place, and the userspace
// datapath of some releases can miss an entry that lies inside a wider one, for as long as that has traffic.
// So there each change is followed by a sweep, which empties the cache.
const (
	// SweepGap is the least time between sweeps.
	SweepGap = 100 * time.Millisecond
	// SweepAgain is the time from the last change's sweep to one more. The bridge may have been about to rewrite an entry
	// for the change before, and then rewrites the one that has taken its place.
	SweepAgain = time.Second
)

// MissesEntries reports whether a release of Open vSwitch has that defect. One that cannot be read is taken to.
func MissesEntries(release string) bool {
	var major, minor, patch uint
	_, err := fmt.Sscanf(release, "%d.%d.%d", &major, &minor, &patch)
	const development = 90 // 3.1.90 is any state of the source between 3.1 and 3.2.
	fixedIn, affected := map[uint]uint{0: 5, 1: 3}[minor]
	return err != nil || major == 3 && affected && (patch < fixedIn || patch >= development)
}

// Sweep empties the userspace datapath's cache. A purge credits the entries' packets to the flows, but passes over an entry that
// another thread is looking at. The deletion misses none, but until the next purge the daemon's records keep it from caching them again.
func (d Daemon) Sweep(ctx context.Context) error {
	purge := command{"revalidator/purge"}
	return d.run(ctx, purge, command{"dpctl/del-flows", userspaceDatapath}, purge)
}

// StopReassembly turns off that of the userspace datapath. It holds fragments back in ct, and lets them go on with the actions of
// a later packet, whoever's that is.
func (d Daemon) StopReassembly(ctx context.Context) error {
	const disable = "dpctl/ipf-set-disabled"
	return d.run(ctx, command{disable, userspaceDatapath, "v4"}, command{disable, userspaceDatapath, "v6"})
}
