package forwarding_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// The switches install all that they are sent. Their reports of it, which take seconds for so many flows, are yet to commit.
func TestWithdrawingManyPathsWaitsForNoReport(t *testing.T) {
	t.Parallel()
	t.Run("every round", func(t *testing.T) { withdrawMany(t, 4200, 8, 1, false) })
	t.Run("every fourth round", func(t *testing.T) { withdrawMany(t, 8000, 3, 4, false) })
	t.Run("moved services", func(t *testing.T) { withdrawMany(t, 4200, 3, 1, true) })
}

func withdrawMany(t *testing.T, services, rounds, every int, moved bool) {
	w := wired(t, "w-e:1 w-fw:1 fw-e:1")
	edit := new(pb.PlanEdit)
	for i := range services {
		block := netip.PrefixFrom(netip.AddrFrom4([4]byte{11, byte(i >> 8), byte(i), 0}), 24)
		edit.Services = append(edit.Services, w.service(fmt.Sprint("v", i), block, "w", "e"))
	}
	w.Commit(w.Change(edit))
	w.settle()
	direct := func() (n int) {
		for _, s := range w.View.Plan().Services() {
			packet := trace.Packet{End: trace.End{Switch: "w"}, Dst: s.Prefix.Addr()}
			if way := trace.Follow(w, packet)[0]; way.Fate == trace.Delivered && !slices.Contains(way.Switches(), "fw") {
				n++
			}
		}
		return n
	}
	if n := direct(); n != services+1 {
		t.Fatalf("%d of %d services have the direct path", n, services+1)
	}

	change := &pb.PlanEdit{Policies: firewalled}
	if moved {
		for _, s := range edit.Services {
			s.To = uint32(w.id("fw"))
		}
		change.Services = edit.Services
	}
	w.Commit(w.Change(change))
	for round := range rounds * every {
		for sw, change := range w.decide() {
			if round%every == 0 && (every == 1 || sw == w.id("e")) {
				w.devices[sw].install(change)
			}
		}
	}
	if n := direct(); n > 0 {
		t.Errorf("%d services still go round the firewall after %d rounds", n, rounds)
	}
}
