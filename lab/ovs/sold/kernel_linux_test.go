package sold

import (
	"fmt"
	"sync"
	"testing"

	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/outside"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

func TestALineCarriesACustomersTagOnTheKernelsDatapath(t *testing.T) {
	if testbed.InUserSpace() {
		t.Skip("it needs CAIRN_DATAPATH=system, as under lab/ovs/trial/kernel.sh")
	}
	n := newNetwork(t)
	machine := must.Get(outside.New())
	t.Cleanup(func() { must.Pass(t, machine.Close()) })
	n.plug(machine.Space, "near", "a", "whole")
	n.plug(machine.Space, "far", "z", "whole")
	var came sync.Map
	must.Pass(t, machine.Listen(func(port string, f outside.Frame) {
		came.Store(port+string(f), true)
	}))
	n.plan("--service", "whole,e-line,a,z,from_port=whole,to_port=whole")
	n.awaitPath("a f1 z", "whole")

	plain := outside.To("10.0.0.2", 7).Frame()
	for i, f := range []outside.Frame{plain, plain.Tagged(8), outside.To("10.0.0.2", 7).Sized(1500).Frame().Tagged(8), plain.TaggedAs(outside.Dot1Q, 0), plain.Tagged(5, 6).TaggedAs(outside.Dot1AD, 0xa009)} {
		must.Await(t, fmt.Sprint("the frame ", i), func() bool {
			must.Pass(t, machine.Put("near", f))
			_, has := came.Load("far" + string(f))
			return has
		})
	}
}
