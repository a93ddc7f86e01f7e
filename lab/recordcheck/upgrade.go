package main

import (
	"slices"
	"sync/atomic"
	"syscall"
	"time"
)

var (
	// deskRelease is the folder of the desk's cairnctl, and of the servers that are made from now on.
	deskRelease atomic.Pointer[string]
	upgraded    atomic.Bool
)

// upgrade rolls the servers forward from the last release, back, and forward again, and finalizes.
// Midway through each pass, while the releases are mixed, all controllers lose their power.
func (n *nemesis) upgrade(victims []*seat, hold time.Duration) {
	if *from == "" || upgraded.Load() {
		return
	}
	for _, release := range []string{*bin, *from, *bin} {
		midway := 1 + n.IntN(len(victims)-2)
		for i, s := range slices.Concat(victims, mirrors) {
			logf("   %s goes to %s", s.name, release)
			s.end(pick(n.Rand, syscall.SIGTERM, syscall.SIGKILL))
			s.release = release
			s.start()
			if await("all vote in an upgrade", n.allVote); i == midway {
				n.powerCut(hold, false)
				await("all vote after a power cut", n.allVote)
			}
			await("progress in an upgrade", progress(now()))
		}
	}
	deskRelease.Store(bin)
	await("finalizing", func() error { return draftAndApply("upgrade finalize", "finalize", "") })
	upgraded.Store(true)
}
