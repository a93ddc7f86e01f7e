//go:build !amd64

package sha16

const hasLanes, hasPairs = false, false

func pair(_, _ *[32]byte, _, _ *[laneBytes]byte, _, _ int) {
	panic("sha16: this processor has no SHA extensions")
}

func hashSet(*set, int) { panic("sha16: this processor has no lanes") }
