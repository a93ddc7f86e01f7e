package memory

import "testing"

func TestRoomFollowsTheLiveHeap(t *testing.T) {
	for liveMiB, want := range map[uint64]int{0: 400, 100: 400, 336: 100, 448: 50, 600: 33, 900: 33, 1344: 50, 3360: 80} {
		if got := gcPercent(liveMiB << 20); got != want {
			t.Errorf("%d MiB may grow by %d%%; want %d%%", liveMiB, got, want)
		}
	}
}
