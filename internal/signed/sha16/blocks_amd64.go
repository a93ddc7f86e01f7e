package sha16

import "golang.org/x/sys/cpu"

var (
	hasLanes = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW
	hasPairs = cpu.X86.HasAVX2 && hasSHA()
)

// hasSHA reads the flag of the SHA extensions, which package cpu lacks. A processor with AVX2 has its leaf of CPUID.
func hasSHA() bool

// pair hashes the first blocks of two lanes, at least one of each.
//
//go:noescape
func pair(aSum, bSum *[32]byte, a, b *[laneBytes]byte, aCount, bCount int)

// blocks hashes the first counts[i] blocks of each lane i, and leaves word w of its hash in state[w][i].
// most is the greatest count.
//
//go:noescape
func blocks(state *[8][lanes]uint32, in *[lanes][laneBytes]byte, counts *[lanes]uint32, most int)
