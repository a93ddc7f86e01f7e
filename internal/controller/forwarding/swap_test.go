package forwarding_test

import (
	"fmt"
	"maps"
	"net/netip"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// The service needs no more flows than it had.
func TestAServiceGetsAWiderPrefixInAFullTable(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-e:1")
	w.run(3)
	w.want("w e", trace.Delivered)
	first := w.devices[w.id("w")]
	room := len(first.flows)
	w.Commit(w.Change(&pb.PlanEdit{Services: []*pb.PlanService{w.service("web", netip.PrefixFrom(prefix.Addr(), prefix.Bits()-1).Masked(), "w", "e")}}))
	first.deaf = true
	for range 8 {
		w.step()
		if change := w.decide()[w.id("w")]; change != nil {
			trial := device{flows: maps.Clone(first.flows)}
			if trial.install(change); len(trial.flows) <= room {
				w.write("w", change)
			}
		}
		if len(first.flows) != room {
			t.Fatal("the first switch has no first rule")
		}
	}
	w.want("w e", trace.Delivered)
	first.deaf = false
	w.settle()
	w.checkSettled()
}

// A round starts fewer services than this.
func TestAnOldDoorStaysUntilTheLastOfItsSuccessorsIsSent(t *testing.T) {
	t.Parallel()
	const parts = 600
	w := wired(t, "w-e:1")
	whole := netip.MustParsePrefix("11.0.0.0/8")
	w.Commit(w.Change(&pb.PlanEdit{Services: []*pb.PlanService{w.service("web", whole, "w", "e")}}))
	w.settle()
	edit := &pb.PlanEdit{Services: []*pb.PlanService{w.service("web", prefix, "w", "e")}}
	for i := range parts {
		edit.Services = append(edit.Services, w.service(fmt.Sprint("s", i), netip.PrefixFrom(netip.AddrFrom4([4]byte{11, byte(i >> 8), byte(i)}), 24), "w", "e"))
	}
	w.Commit(w.Change(edit))
	for range 32 {
		w.step()
		doors, stays := 0, false
		for _, f := range w.devices[w.id("w")].flows {
			if m, _ := rule.MatchOf(f); m.Prefix == whole {
				stays = true
			} else if whole.Overlaps(m.Prefix) {
				doors++
			}
		}
		if !stays {
			if doors != parts {
				t.Fatalf("the old door went when %d of %d new ones were in", doors, parts)
			}
			return
		}
	}
	t.Error("the old door never went")
}
