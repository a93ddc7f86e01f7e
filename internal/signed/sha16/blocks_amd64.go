package sha16

import "golang.org/x/sys/cpu"

var hasLanes = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW

// blocks hashes the first counts[i] blocks of each lane i, and leaves word w of its hash in state[w][i].
// most is the greatest count.
//
//go:noescape
func blocks(state *[8][lanes]uint32, in *[lanes][laneBytes]byte, counts *[lanes]uint32, most int)
