package forwarding_test

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestScatteredPortlessServicesBarNoOtherOwnersPrefix(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-e:1")
	w.put(w.circuit("back", "e", tenants[1], "w", tenants[1]))
	shop, scattered := w.Grant(&pb.PlanGrant{Name: "shop"}), []string{"9.0.0.0", "11.0.0.0", "100.64.0.0", "172.16.0.0", "192.168.0.0"}
	for i, address := range scattered {
		shop.Write(viewtest.Put(fmt.Sprint("s", i), address+"/24", "w", "e"))
	}
	w.settle()
	if _, way := w.sendFrom("w", tenants[1], prefix.Addr()); way.Fate != trace.Delivered {
		t.Errorf("the operators' packet is %s", way.Fate)
	}
	for _, address := range scattered {
		if _, way := w.sendFrom("w", tenants[1], netip.MustParseAddr(address)); way.Fate != trace.Barred {
			t.Errorf("the packet for %s is %s", address, way.Fate)
		}
	}
	w.checkPure(w.decide())
}
