package pace

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// Every pair of liars answers each honest controller truly or late, and claims to be next to a quorum.
func TestLiarsCannotMakeALeaderNearAQuorumGiveWay(t *testing.T) {
	const n, f, quorum, margin = 7, 2, 5, 5 * time.Millisecond
	site := [n]int{0, 0, 0, 1, 1, 2, 2}
	trip := [3][3]int{{1, 10, 20}, {10, 1, 25}, {20, 25, 1}}
	for liars := range n * n {
		a, b := liars/n, liars%n
		for late := range 1 << n {
			var all [n]Distances
			for range 2 {
				for i := range n {
					for peer := range n {
						took, claim := time.Duration(trip[site[i]][site[peer]])*time.Millisecond, all[peer].Claim(quorum)
						if peer == a || peer == b {
							took, claim = took+time.Duration(late>>i&1)*time.Second, 1
						}
						if peer != i {
							all[i].Add(ident.Member(peer), took, claim)
						}
					}
				}
			}
			for i := range n {
				if far := all[i].Far(quorum, f, margin); i != a && i != b && (far && site[i] != 2 || late == 0 && far != (site[i] == 2)) {
					t.Fatalf("with liars %d and %d late to %07b, %d finds itself far: %t", a, b, late, i, far)
				}
			}
		}
	}
}

func TestLoadMakesNoLeaderFar(t *testing.T) {
	var d Distances
	for _, trip := range []time.Duration{10 * time.Millisecond, time.Second} {
		for peer := range ident.Member(6) {
			d.Add(peer, trip, 10*time.Millisecond)
		}
	}
	if d.Far(5, 2, time.Millisecond) {
		t.Error("slow answers count")
	}
}
