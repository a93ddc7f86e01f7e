package sold

import (
	"sync/atomic"
	"testing"

	"github.com/cairn-sdn/cairn/lab/kit/known"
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
	const untagged, tagged, rounds = 0, 1, 10
	var came [2]atomic.Int32
	must.Pass(t, machine.Listen(func(port string, f outside.Frame) {
		if number, ours := f.Number(); ours && port == "far" {
			came[number].Add(1)
		}
	}))
	n.plan("--service", "whole,e-line,a,z,from_port=whole,to_port=whole")
	n.awaitPath("a f1 z", "whole")

	plain := outside.To("10.0.0.2", 7).Frame()
	must.Await(t, "the untagged frames, each of which follows a tagged one", func() bool {
		must.Pass(t, machine.Put("near", plain.Tagged(8).Numbered(tagged)))
		must.Pass(t, machine.Put("near", plain.Numbered(untagged)))
		return came[untagged].Load() >= rounds
	})
	known.Wrong(t, "kernel-drops-tagged-frames", came[tagged].Load() > 0, true, false)
}
