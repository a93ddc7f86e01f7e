package main

import (
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

// finalize labels the change that ends an upgrade.
const finalize = "finalize"

var (
	// deskRelease is the folder of the desk's cairnctl, and of the servers that are made from now on.
	deskRelease atomic.Pointer[string]
	upgraded    atomic.Bool
)

// beforeUpgrade says that the operators must leave the plan alone, and that the agents and clients are newer than the cluster's rules.
func beforeUpgrade() bool { return *from != "" && !upgraded.Load() }

// lastOfOldRules returns the version that finalized an upgrade, or 0.
func (r *Record) lastOfOldRules() uint64 {
	if i := slices.IndexFunc(r.Logged, func(l Logged) bool { return strings.HasPrefix(l.Note, finalize) }); i >= 0 {
		return r.Logged[i].Version
	}
	return 0
}

// upgrade rolls the servers forward from the last release, back, and forward again, and finalizes.
// Midway through each pass, while the releases are mixed, all controllers lose their power.
func (n *nemesis) upgrade(victims []*seat, hold time.Duration) {
	if !beforeUpgrade() {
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
	for _, a := range apps {
		await("a grant of the hand-over", func() error { return change("grant", "--grant "+a.terms(a.quota)) })
	}
	await("finalizing", func() error { return draftAndApply("upgrade finalize", finalize, "") })
	for _, d := range devices {
		d.halt(false)
		d.boot()
	}
	upgraded.Store(true)
}
