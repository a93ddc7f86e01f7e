package layout_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/cairn-sdn/cairn/agent/internal/layout"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/internal/switches/pipeline"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

type rig struct {
	*testing.T
	bridge *testbed.Bridge
	layout.Switch
}

func newRig(t *testing.T, devices ...string) *rig {
	testbed.Require(t)
	t.Parallel()
	log := must.Get(os.Create(filepath.Join(t.TempDir(), "log")))
	b := must.Get(testbed.NewBridge(t.Context(), log))
	t.Cleanup(func() { must.Pass(t, errors.Join(b.Close(), log.Close())) })
	must.Pass(t, b.CableFilters(t.Context(), layout.FilterCables[:]))
	for _, name := range devices {
		must.Pass(t, testbed.Wire(t.Context(), b.Space, name, b.Space, name+"-far"))
	}
	return &rig{t, b, layout.At(b.Folder(), "br0")}
}

func (r *rig) vsctl(line string) string {
	r.Helper()
	return strings.TrimSpace(must.Get(r.bridge.Output(r.Context(), "ovs-vsctl --timeout=60 %s", line)))
}

func (r *rig) adopt(name string, use layout.Use) layout.Port {
	r.Helper()
	must.Pass(r, r.Adopt(r.Context(), name, use))
	return r.look().Ports[name]
}

func (r *rig) look() *layout.Layout { return must.Get(r.Mend(r.Context(), nil)) }

var tenant = layout.Use{Role: layout.Tenant}

func TestAPortIsBoundByItsRowUnderANumberThatIsNeverGivenAgain(t *testing.T) {
	r := newRig(t, "red", "blue")
	first := r.adopt("red", tenant).Number
	if again := r.adopt("red", layout.Use{Role: layout.Tenant, Filtered: true}); first < pipeline.FirstPort || again.Number != first || !again.Filtered {
		t.Fatalf("it has the number %d, and then is %+v", first, again)
	}
	for _, stranger := range []string{"red", "blue"} {
		r.vsctl("--if-exists del-port red")
		r.vsctl(fmt.Sprintf("add-port cairn %s -- set Interface %[1]s ofport_request=%d", stranger, first))
		if ports := r.look().Ports; ports["red"].Number != 0 || len(ports) != 1 || r.vsctl("get Port "+stranger+" protected") != "true" {
			t.Errorf("with %s added by hand, the ports are %+v", stranger, ports)
		}
	}
	second := r.adopt("red", tenant).Number
	must.Pass(t, r.Release(t.Context(), "red"))
	if strings.Contains(r.vsctl("list-ports cairn"), "red") || len(r.look().Ports) > 0 {
		t.Error("the port stays")
	}
	r.vsctl("del-br cairn")
	if third := r.adopt("red", tenant).Number; first >= second || second >= third {
		t.Errorf("its numbers are %d, %d and %d", first, second, third)
	}
}

func TestAPortOfTheOperatorsLeavesATwinWithItsNumber(t *testing.T) {
	r := newRig(t, "east")
	r.vsctl("add-port br0 east -- set Interface east ofport_request=7")
	p := r.adopt("east", layout.Use{Role: layout.Link, Twin: true})
	if p.TwinNumber == 0 || r.vsctl("get Interface east-twin ofport") != "7" || r.vsctl("port-to-br east") != "cairn" || r.vsctl("get Interface east mtu_request") != strconv.Itoa(pipeline.LinkMTU) {
		t.Fatalf("it is %+v, in\n%s", p, r.vsctl("show"))
	}
	must.Pass(t, r.Release(t.Context(), "east"))
	if left := r.vsctl("list-ports br0"); left != layout.FarHandover {
		t.Errorf("the operator's bridge has %q", left)
	}
}

func TestWhatIsChangedByHandIsPutRight(t *testing.T) {
	r := newRig(t)
	r.look()
	r.vsctl("del-br cairn-ingress -- set Interface to-cairn options:peer=none -- del-port cairn-filter -- set Port cairn-handover protected=false" +
		" -- set Bridge cairn fail_mode=standalone other_config={} -- --id=@m create Mirror name=m -- add Bridge cairn mirrors @m")
	must.Await(t, "the patch ports", func() bool { l := r.look(); return l.Handover && l.Ingress && l.Waypoint })
	if got := strings.Fields(r.vsctl("get Bridge cairn fail_mode other_config:disable-in-band mirrors -- get Port cairn-handover protected")); !slices.Equal(got, []string{"secure", `"true"`, "[]", "true"}) {
		t.Error(got)
	}
}

// The operator's flows name it by its number.
func TestAPatchPortOfTheOperatorsReturnsUnderItsNumber(t *testing.T) {
	r := newRig(t, "east")
	r.adopt("east", layout.Use{Role: layout.Link, Twin: true})
	for _, name := range []string{layout.FarHandover, layout.TwinName("east")} {
		was := r.vsctl("get Interface " + name + " ofport")
		r.vsctl("del-port " + name)
		must.Await(t, name, func() bool { l := r.look(); return l.Handover && l.Ports["east"].TwinNumber != 0 })
		if is := r.vsctl("get Interface " + name + " ofport"); is != was {
			t.Errorf("%s had the number %s, and has %s", name, was, is)
		}
	}
}

func TestAdoptionsAtOnceGetNumbersOfTheirOwn(t *testing.T) {
	names := strings.Fields("p q r s t u")
	r := newRig(t, names...)
	var group errgroup.Group
	for _, name := range names {
		group.Go(func() error { return r.Adopt(t.Context(), name, tenant) })
	}
	must.Pass(t, group.Wait())
	numbers := map[openflow.PortNumber]bool{}
	for _, p := range r.look().Ports {
		numbers[p.Number] = true
	}
	if len(numbers) != len(names) || numbers[0] {
		t.Error(numbers)
	}
}

func TestABadAdoptionSaysWhyAndChangesNothing(t *testing.T) {
	r := newRig(t, "box", "other", "free", "free-twin")
	r.adopt("box", layout.Use{Role: layout.Appliance})
	r.vsctl("add-br third -- set Bridge third datapath_type=" + testbed.Datapath() + " -- add-port third other -- add-port br0 free-twin")
	before := r.vsctl("show")
	for _, c := range []struct {
		name string
		use  layout.Use
		why  string
	}{
		{"typo", tenant, "could not open"},
		{"other", tenant, "bridge third"},
		{"br0", tenant, "own port"},
		{"to-cairn", tenant, "patch ports"},
		{"box", tenant, "release it first"},
		{"free", layout.Use{}, "role"},
		{"free", layout.Use{Role: layout.ToAppliance}, "one appliance"},
		{"free", layout.Use{Role: layout.Link, Twin: true}, "is taken"},
		{"free", layout.Use{Role: layout.Tenant, Shared: []segment.VLAN{4095}}, "shared VLAN"},
	} {
		if err := r.Adopt(t.Context(), c.name, c.use); err == nil || !strings.Contains(err.Error(), c.why) {
			t.Errorf("%+v: %v", c, err)
		}
	}
	if after := r.vsctl("show"); r.Release(t.Context(), "free") == nil || after != before || len(r.look().Ports) != 1 {
		t.Errorf("the switch was\n%s\nand is\n%s", before, after)
	}
}
