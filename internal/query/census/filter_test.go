package census_test

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	vt "github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestAServiceIsViaItsPathAndItsBackupInUse(t *testing.T) {
	n := newOneHop(t, wire("s0", "s1", "a", ""), wire("s0", "s1", "z", ""), wire("s0", "s2", "b", ""), wire("s2", "s3", "c", ""), wire("s3", "s1", "d", ""))
	check := func(wants map[[2]string]int) {
		t.Helper()
		for via, want := range wants {
			q := &pb.ServicesQuestion{Filter: &pb.ServiceFilter{Via: via[0], ViaPort: via[1]}}
			if got := must.Get(n.census.Take(t.Context(), n.View, q)).Listed; len(got) != want {
				t.Errorf("via %v there are %v", via, got)
			}
		}
	}
	backup := segment.Backup{Failed: n.hop(0, "a"), Hops: segment.Hops{n.hop(0, "b"), n.hop(2, "c"), n.hop(3, "d")}}
	n.Commit(n.S[0].Report(vt.Set(backup.Entry().Flow())))
	check(map[[2]string]int{{"s0"}: 1, {"s1"}: 1, {"s0", "a"}: 1, {"s1", "z"}: 1, {"s0", "b"}: 0, {"s2"}: 0, {"s0", "nosuch"}: 0, {"nosuch"}: 0})
	n.Commit(n.S[0].Report(n.S[0].Down("a"), n.S[0].Down("z")))
	check(map[[2]string]int{{"s0", "a"}: 1, {"s0", "b"}: 1, {"s2"}: 1, {"s3", "c"}: 1})
	n.Commit(n.S[2].Report(n.S[2].Down("c")))
	check(map[[2]string]int{{"s1", "a"}: 1, {"s2"}: 0})
}
