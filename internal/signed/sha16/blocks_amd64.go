package sha16

import "golang.org/x/sys/cpu"

var (
	hasLanes = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasBMI2
	hasPairs = cpu.X86.HasAVX2 && hasSHA()
)

// hasSHA reads the flag of the SHA extensions, which package cpu lacks. A processor with AVX2 has its leaf of CPUID.
func hasSHA() bool

// pair hashes the first blocks of two lanes, at least one of each.
//
//go:noescape
func pair(aSum, bSum *[32]byte, a, b *[laneBytes]byte, aCount, bCount int)

// hashSet stores the hash of each message in its sum. With its padding, the longest has end bytes.
//
//go:noescape
func hashSet(s *set, end int)
