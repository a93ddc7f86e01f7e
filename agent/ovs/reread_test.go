package ovs_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// spotter counts how often a bridge sends some bytes.
type spotter struct {
	net.Conn
	wanted, tail []byte
	seen         *atomic.Int64
}

func (s *spotter) Read(b []byte) (int, error) {
	n, err := s.Conn.Read(b)
	s.tail = append(s.tail, b[:n]...)
	s.seen.Add(int64(bytes.Count(s.tail, s.wanted)))
	s.tail = s.tail[max(0, len(s.tail)-len(s.wanted)+1):]
	return n, err
}

// watchedBridge returns a bridge with one flow, and the number of times that it has told its monitor of that flow.
func watchedBridge(t *testing.T) (*bridge, *atomic.Int64) {
	b := newBridge(t)
	const witness = "untagged"
	cookie := binary.BigEndian.Uint64([]byte(witness))
	must.Pass(t, b.AddFlow(t.Context(), fmt.Sprintf("cookie=%d,priority=5,ip,actions=drop", cookie)))
	var listings atomic.Int64
	monitor, err := openflow.NewMonitor(t.Context(), func(handle func(openflow.Event)) (*openflow.Conn, error) {
		socket, err := net.Dial("unix", b.Socket())
		if err != nil {
			return nil, err
		}
		return openflow.Open(&spotter{Conn: socket, wanted: []byte(witness), seen: &listings}, handle)
	}, func(openflow.Change) {})
	must.Pass(t, err)
	_ = b.monitor.Close()
	b.monitor = monitor
	return b, &listings
}

// A bridge sends no keep-alive while it lists a table, so such changes must not cost a listing. The most
// are enough for the bridge to pause its monitors.
func TestAFlowWithATagsPriorityCostsNoListingOfItsTable(t *testing.T) {
	b, listings := watchedBridge(t)
	file := filepath.Join(t.TempDir(), "flows")
	for _, tag := range []string{"dl_vlan=7,dl_vlan_pcp=5", "vlan_tci=0"} {
		for _, count := range []int{1, 200, 5000} {
			var flows strings.Builder
			for i := range count {
				fmt.Fprintf(&flows, "cookie=1,priority=%d,ip,%s,actions=drop\n", 10+i, tag)
			}
			must.Pass(t, os.WriteFile(file, []byte(flows.String()), 0o600))
			must.Pass(t, b.Exec(t.Context(), "ovs-ofctl -O OpenFlow14 --bundle add-flows br0 %s", file))
			b.holds(t, 1+count)
			must.Pass(t, b.Exec(t.Context(), "ovs-ofctl del-flows br0 cookie=1/-1"))
			b.holds(t, 1)
			if n := listings.Load(); n != 1 {
				t.Fatalf("after %d flows with %s, the table has been listed %d times", count, tag, n)
			}
		}
	}
}

func TestAFlowWithOnlyAPriorityBitCostsNoListingOfItsTable(t *testing.T) {
	b, listings := watchedBridge(t)
	must.Pass(t, b.Exec(t.Context(), "ovs-ofctl add-flow br0 priority=9,vlan_tci=0x2000/0x2000,actions=drop"))
	b.holds(t, 2)
	var symptom error
	if listings.Load() > 1 {
		symptom = errors.New("the whole table was listed")
	}
	known.Bug(t, "listing-stalls-bridge", symptom)
}
