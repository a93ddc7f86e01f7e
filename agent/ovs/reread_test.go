package ovs_test

import (
	"net"
	"sync/atomic"
	"testing"

	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// metered counts the bytes that a bridge sends.
type metered struct {
	net.Conn
	read *atomic.Int64
}

func (m metered) Read(b []byte) (int, error) {
	n, err := m.Conn.Read(b)
	m.read.Add(int64(n))
	return n, err
}

// A bridge sends no keep-alive while it lists a table, so one change must not cost a listing.
func TestAFlowWithATagsPriorityCostsNoListingOfItsTable(t *testing.T) {
	const labels, leastBytesAFlow = 2000, 56
	b := newBridge(t)
	_, changes := rules(t, labels)
	must.Pass(t, b.control.Apply(changes))
	var read atomic.Int64
	monitor, err := openflow.NewMonitor(t.Context(), func(handle func(openflow.Event)) (*openflow.Conn, error) {
		socket, err := net.Dial("unix", b.Socket())
		if err != nil {
			return nil, err
		}
		return openflow.Open(metered{socket, &read}, handle)
	}, func(openflow.Change) {})
	must.Pass(t, err)
	_ = b.monitor.Close()
	b.monitor = monitor
	b.holds(t, len(changes))
	read.Store(0)
	must.Pass(t, b.AddFlow(t.Context(), "priority=9,dl_vlan=7,dl_vlan_pcp=5,actions=drop"))
	b.holds(t, len(changes)+1)
	if n := read.Load(); n >= labels*leastBytesAFlow {
		t.Errorf("the bridge sent %d bytes for one new flow", n)
	}
}
