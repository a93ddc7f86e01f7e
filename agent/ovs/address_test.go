package ovs_test

import (
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// A flow that pushes a plain label would otherwise make a service's label of it and the host's choice of address.
func TestAHostCannotBringALabelsAddress(t *testing.T) {
	b := gatedBridge(t)
	b.addPort(t, "host", 7)
	must.Pass(t, b.AddFlow(t.Context(), "priority=5,in_port=7,ip,actions=push_mpls:0x8847,set_field:1024->mpls_label,output:5"))
	for address, dropped := range map[string]bool{
		"07:00:00:02:00:00": true, "f7:00:00:02:00:00": true,
		"02:00:00:00:00:01": false, "01:00:5e:00:00:01": false, "33:33:00:00:00:01": false, "ff:ff:ff:ff:ff:ff": false,
	} {
		way := must.Get(b.Trace(t.Context(), "in_port=host,ip,dl_dst="+address))
		if strings.Contains(way, "push_mpls") == dropped {
			t.Errorf("to %s:\n%s", address, way)
		}
	}
}
