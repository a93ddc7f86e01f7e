package openflow_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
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

// watched is a bridge that starts with one flow, the witness.
type watched struct {
	*bridge
	// listings is the number of times that it has told its monitor of that flow.
	listings atomic.Int64
	// The monitor reads nothing while hold is locked.
	hold sync.RWMutex
}

func watchedBridge(t *testing.T) *watched {
	b := &watched{bridge: newBridge(t)}
	const witness = "untagged"
	cookie := binary.BigEndian.Uint64([]byte(witness))
	must.Pass(t, b.AddFlow(t.Context(), fmt.Sprintf("cookie=%d,priority=5,ip,actions=drop", cookie)))
	monitor, err := openflow.NewMonitor(t.Context(), func(handle func(openflow.Event)) (*openflow.Conn, error) {
		socket, err := net.Dial("unix", b.Socket())
		if err != nil {
			return nil, err
		}
		return openflow.Open(&spotter{Conn: heldUp{socket, &b.hold}, wanted: []byte(witness), seen: &b.listings}, handle)
	}, func(openflow.Change) {})
	must.Pass(t, err)
	_ = b.monitor.Close()
	b.monitor = monitor
	return b
}

// load has ovs-ofctl make the changes that a text lists.
func (b *bridge) load(t *testing.T, options, changes string) {
	file := filepath.Join(t.TempDir(), "changes")
	must.Pass(t, os.WriteFile(file, []byte(changes), 0o600))
	must.Pass(t, b.Exec(t.Context(), "ovs-ofctl %s add-flows br0 %s", options, file))
}

// A bridge sends no keep-alive while it lists a table, so such changes must not cost a listing. The most
// are enough for the bridge to pause its monitors.
func TestAFlowWithATagsPriorityCostsNoListingOfItsTable(t *testing.T) {
	b := watchedBridge(t)
	for _, tag := range []string{"dl_vlan=7,dl_vlan_pcp=5", "vlan_tci=0"} {
		for _, count := range []int{1, 200, 5000} {
			var flows strings.Builder
			for i := range count {
				fmt.Fprintf(&flows, "cookie=1,priority=%d,ip,%s,actions=drop\n", 10+i, tag)
			}
			b.load(t, "-O OpenFlow14 --bundle", flows.String())
			b.holds(t, 1+count)
			must.Pass(t, b.Exec(t.Context(), "ovs-ofctl del-flows br0 cookie=1/-1"))
			b.holds(t, 1)
			if n := b.listings.Load(); n != 1 {
				t.Fatalf("after %d flows with %s, the table has been listed %d times", count, tag, n)
			}
		}
	}
}

func TestAFlowWithOnlyAPriorityBitCostsNoListingOfItsTable(t *testing.T) {
	b := watchedBridge(t)
	// The second is described as the witness is.
	for _, flow := range []string{"priority=9,vlan_tci=0x2000/0x2000", "priority=5,ip,vlan_tci=0x2000/0x2000"} {
		must.Pass(t, b.Exec(t.Context(), "ovs-ofctl add-flow br0 %s,actions=drop", flow))
		b.holds(t, 2)
		must.Pass(t, b.Exec(t.Context(), "ovs-ofctl --strict del-flows br0 %s", flow))
		b.holds(t, 1)
	}
	if n := b.listings.Load(); n != 1 {
		t.Errorf("the table has been listed %d times", n)
	}
}

// loseDeletion fills the table with more flows than one listing should have, while the monitor reads nothing.
// Then it writes a flow again and deletes it, which the bridge never tells of.
func (b *watched) loseDeletion(t *testing.T, flow string) {
	const bulk = 40_000
	must.Pass(t, b.AddFlow(t.Context(), "%s,actions=drop", flow))
	b.holds(t, 2)
	var flows strings.Builder
	for i := range bulk {
		fmt.Fprintf(&flows, "priority=7,ip,nw_dst=10.0.%d.%d,actions=drop\n", i/256, i%256)
	}
	func() {
		b.hold.Lock()
		defer b.hold.Unlock()
		b.load(t, "-O OpenFlow14 --bundle", flows.String())
		must.Pass(t, b.AddFlow(t.Context(), "%s,actions=normal", flow))
		must.Pass(t, b.Exec(t.Context(), "ovs-ofctl --strict del-flows br0 %s", flow))
	}()
	b.holds(t, 1+bulk)
}

func TestALostDeletionIsLookedForInParts(t *testing.T) {
	b := watchedBridge(t)
	if b.loseDeletion(t, "priority=8,ip,nw_dst=10.0.99.99"); b.listings.Load() != 1 {
		t.Error("the whole table was listed")
	}
}

func TestALostDeletionOfAFlowWithNoConditionCostsOneListingOfItsTable(t *testing.T) {
	b := watchedBridge(t)
	if b.loseDeletion(t, "priority=1"); b.listings.Load() > 2 {
		t.Errorf("the table has been listed %d times since the start", b.listings.Load()-1)
	}
}

// Each flow's cookie is its own, and is odd if it fixes a bit of a tag's priority. Either of the monitor's
// connections may be held up until the bridge pauses it.
func TestTheCopyAgreesWithTheBridgeThroughPauses(t *testing.T) {
	b, random := newBridge(t), rand.New(rand.NewPCG(3, 4))
	var holds []*sync.RWMutex
	_ = b.monitor.Close()
	b.monitor = must.Get(openflow.NewMonitor(t.Context(), func(handle func(openflow.Event)) (*openflow.Conn, error) {
		holds = append(holds, new(sync.RWMutex))
		return openflow.Open(heldUp{must.Get(net.Dial("unix", b.Socket())), holds[len(holds)-1]}, handle)
	}, func(openflow.Change) {}))
	tags := []string{"0/0", "0x1005/0x1fff", "0x1006/0x1fff", "0x2000/0x2000", "0x3005/0x3fff", "0x3006/0x3fff"}
	const plainTags = 3
	conditions := []string{"in_port=%d", "ip,nw_dst=10.%d.0.0/16", "ip,nw_dst=10.0.0.%d", "tcp,tp_dst=%d", "tcp6,tp_dst=%d", "reg3=%d", "mpls,mpls_label=%d"}
	serial := 0
	for round, size := range []int{1, 3, 30, 9000, 10, 9000, 9000, 300, 9000, 2} {
		var changes strings.Builder
		for range size {
			tag, condition := random.IntN(len(tags)), fmt.Sprintf(conditions[random.IntN(min(1+round, len(conditions)))], 1+random.IntN(1+size/100))
			match := fmt.Sprintf("priority=%d,%s,vlan_tci=%s", random.IntN(2), condition, tags[tag])
			if serial++; random.IntN(3) == 0 {
				fmt.Fprintf(&changes, "delete_strict %s\n", match)
			} else {
				fmt.Fprintf(&changes, "add cookie=%d,%s,actions=drop\n", 2*serial+tag/plainTags, match)
			}
		}
		func() {
			for i, hold := range holds {
				if round>>i&1 == 1 {
					hold.Lock()
					release := sync.OnceFunc(hold.Unlock)
					defer release()
					// On a busy machine the changes can take longer than a monitor waits for an answer.
					defer time.AfterFunc(10*time.Second, release).Stop()
				}
			}
			b.load(t, "", changes.String())
		}()
		listed := b.cookies(t)
		must.Pass(t, testbed.Until(t.Context(), func() error {
			flows := b.monitor.Flows()
			for _, f := range flows {
				if fixesBit := strings.Contains(fmt.Sprint(f.Match), "vlan_tci"); fixesBit != (f.Cookie%2 == 1) || !listed[f.Cookie] {
					return fmt.Errorf("in round %d the copy has %#x with %v", round, f.Cookie, f.Match)
				}
			}
			if len(flows) != len(listed) {
				return fmt.Errorf("in round %d the copy has %d flows and the bridge %d", round, len(flows), len(listed))
			}
			return nil
		}))
	}
}
