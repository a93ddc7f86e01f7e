package route

import "golang.org/x/sys/cpu"

var hasAVX2 = cpu.X86.HasAVX2 //nolint:unused // The assembly reads it.

// widenGaps is widenGapsPlainly, which it calls on a processor without AVX2.
//
//go:noescape
func widenGaps(gaps [][2]int32, rows []int32, switches []uint32, ends *[2]row)

// prefetchArcs starts to load the first of some arcs, and does not wait for them.
//
//go:noescape
func prefetchArcs(arcs []arc)

//go:noescape
func prefetchHubs(list []hub)
