package sold

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/outside"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

func TestALineKeepsTwoInnerTagsOnABridgeThatReadsTwo(t *testing.T) {
	if !testbed.InUserSpace() {
		t.Skip("the kernel's datapath drops such frames")
	}
	n := newNetwork(t)
	machine := must.Get(outside.New())
	t.Cleanup(func() { must.Pass(t, machine.Close()) })
	must.Pass(t, n.Bridges["z"].Configure(t.Context(), "set Open_vSwitch . other_config:vlan-limit=2"))
	n.plug(machine.Space, "near", "a", "trunk")
	n.plug(machine.Space, "far", "z", "trunk")
	var tags atomic.Value
	must.Pass(t, machine.Listen(func(port string, f outside.Frame) {
		if _, ours := f.Number(); ours && port == "far" {
			tags.Store(fmt.Sprint(f.Tags()))
		}
	}))
	n.plan("--service", "shop,e-line,a,z,from_port=trunk,from_vlan=7,to_port=trunk,to_vlan=70")
	n.awaitPath("a f1 z", "shop")

	frame := outside.To("10.0.0.2", 7).Frame().Tagged(7, 5, 6).Numbered(0)
	must.Await(t, "the frame", func() bool {
		must.Pass(t, machine.Put("near", frame))
		return tags.Load() != nil
	})
	known.Wrong(t, "line-loses-third-tag", tags.Load(), "[70 5 6]", "[70 5]")
}
