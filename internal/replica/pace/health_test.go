package pace

import (
	"slices"
	"testing"
	"time"
)

// Every pair of liars answers each honest controller truly or late, and claims to be next to a quorum.
func TestLiarsCannotMakeALeaderNearAQuorumGiveWay(t *testing.T) {
	const n, f, quorum, margin = 7, 2, 5, 5 * time.Millisecond
	site := [n]int{0, 0, 0, 1, 1, 2, 2}
	trip := [3][3]int{{1, 10, 20}, {10, 1, 25}, {20, 25, 1}}
	for liars := range n * n {
		a, b := liars/n, liars%n
		for late := range 1 << n {
			var all [n][n]Health
			for range 2 {
				for i := range n {
					for peer := range n {
						took, claim := time.Duration(trip[site[i]][site[peer]])*time.Millisecond, Peers(all[peer][:]).Claim(quorum)
						if peer == a || peer == b {
							took, claim = took+time.Duration(late>>i&1)*time.Second, 1
						}
						if peer != i {
							all[i][peer].Answered(took, claim)
						}
					}
				}
			}
			for i := range n {
				if far := Peers(all[i][:]).Far(quorum, f, margin); i != a && i != b && (far && site[i] != 2 || late == 0 && far != (site[i] == 2)) {
					t.Fatalf("with liars %d and %d late to %07b, %d finds itself far: %t", a, b, late, i, far)
				}
			}
		}
	}
}

func TestLoadMakesNoLeaderFar(t *testing.T) {
	d := make(Peers, 6)
	for _, trip := range []time.Duration{10 * time.Millisecond, time.Second} {
		for peer := range d {
			d[peer].Answered(trip, 10*time.Millisecond)
		}
	}
	if d.Far(5, 2, time.Millisecond) {
		t.Error("slow answers count")
	}
}

func TestOnlyTimelyVotesCountAsAttendance(t *testing.T) {
	const promise = 500 * time.Millisecond
	prompt, far, late, mute := new(Health), new(Health), new(Health), new(Health)
	var a Attendance
	now := time.Unix(0, 0)
	for version := uint64(100); version < 200; version++ {
		now = now.Add(promise / 10)
		a.Voted(prompt, version)
		a.Voted(far, version-5)
		a.Voted(late, version-60)
		a.Final(now, version, promise)
	}
	a.Final(now.Add(time.Hour), 200, promise) // An outage is nobody's absence.
	if got := []bool{a.Absent(prompt), a.Absent(far), a.Absent(late), a.Absent(mute)}; !slices.Equal(got, []bool{false, false, true, true}) {
		t.Errorf("absent: %v", got)
	}
}
