package trace_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/foreign"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

func TestAuditFindsLeaksBetweenTenants(t *testing.T) {
	var services []plan.Service
	for i, name := range []string{"red", "blue"} {
		vlan := uint16(100 * i)
		services = append(services, plan.Service{
			ID: uint32(1 + i), Name: name, Prefix: served, In: plan.Attachment{Port: "in", VLAN: vlan}, Out: plan.Attachment{Port: "out", VLAN: vlan}, ToMAC: [6]byte{6},
		})
	}
	for name, c := range map[string]struct {
		exits   [2]int
		planned int
		adopted bool
		want    []string
	}{
		"each to its own":            {[2]int{0, 1}, 2, true, nil},
		"a rule for the wrong VLAN":  {[2]int{1, 1}, 2, true, []string{"red leak 10.1.0.0 [w]"}},
		"a port that is not adopted": {[2]int{0, 1}, 2, false, []string{"blue leak 10.1.7.0 [w]", "red leak 10.1.7.0 [w]"}},
		"a removed service's rule":   {[2]int{0, 1}, 1, true, []string{"leak 10.1.0.0 [w]"}},
	} {
		w := newWorld(t, netfile.Network{}, "w-e").flows("w bridge", "w 65000 dst=10.1.7.0/24 host")
		if c.adopted {
			w.has("w", on("in", foreign.Adopted))
		}
		for i := range services {
			services[i].From, services[i].To = w.id("w"), w.id("w")
		}
		for i, s := range services {
			s.Out = services[c.exits[i]].Out
			w.layAs(s, "w")
		}
		found, coverage := w.audit(services[:c.planned]...)
		found = slices.DeleteFunc(found, func(f string) bool { return !c.adopted && !strings.Contains(f, "leak") })
		if !slices.Equal(found, c.want) || coverage.Unfollowed > 0 {
			t.Errorf("%s: found %q, with %+v", name, found, coverage)
		}
	}
}
