//go:build !amd64

package sha16

const hasLanes = false

func blocks(*[8][lanes]uint32, *[lanes][laneBytes]byte, *[lanes]uint32, int) {
	panic("sha16: this processor has no lanes")
}
