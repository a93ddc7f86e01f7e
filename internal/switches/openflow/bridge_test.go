package openflow_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

// bridge is a real bridge's table, as its monitor shows it.
type bridge struct {
	*testbed.Bridge
	control *openflow.Conn
	monitor *openflow.Monitor
}

func newBridge(t testing.TB) *bridge {
	testbed.Require(t)
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	must.Pass(t, err)
	running, err := testbed.NewBridge(t.Context(), log)
	must.Pass(t, err)
	t.Cleanup(func() { must.Pass(t, errors.Join(running.Close(), log.Close())) })
	b := &bridge{Bridge: running}
	b.control, err = b.dial(func(openflow.Event) {})
	must.Pass(t, err)
	b.monitor, err = openflow.NewMonitor(t.Context(), b.dial, func(openflow.Change) {})
	must.Pass(t, err)
	t.Cleanup(func() { _, _ = b.control.Close(), b.monitor.Close() })
	return b
}

func (b *bridge) dial(handle func(openflow.Event)) (*openflow.Conn, error) {
	socket, err := net.Dial("unix", b.Socket())
	if err != nil {
		return nil, err
	}
	return openflow.Open(socket, handle)
}

// holds waits until the monitor has shown that many flows. A monitor that has paused is behind a barrier.
func (b *bridge) holds(t testing.TB, count int) {
	t.Helper()
	must.Pass(t, testbed.Until(t.Context(), func() error {
		err := b.monitor.Sync()
		if n := b.monitor.Len(); err == nil && n != count {
			err = fmt.Errorf("the bridge has %d flows, and is to have %d", n, count)
		}
		return err
	}))
}

// additions returns the changes that add so many flows, each with several actions.
func additions(count int) (changes []openflow.Change) {
	for i := range count {
		to := netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 0, byte(i >> 8), byte(i)}), 32)
		do := append(openflow.Retag(7), openflow.ForgetInPort(), openflow.Output(1))
		changes = append(changes, openflow.Change{Flow: openflow.Flow{Priority: 100, Match: openflow.BoundFor(to), Actions: do}})
	}
	return changes
}

func TestARealBridgeTakesAllOfABundleOrNone(t *testing.T) {
	b := newBridge(t)
	changes := additions(200)
	for name, bad := range map[string]openflow.Flow{
		"refused when added":     {Match: openflow.Match{openflow.Exactly(openflow.IPProtocol, uint8(6))}},
		"refused when committed": {Table: 254},
	} {
		err := b.control.Apply(slices.Insert(slices.Clone(changes), 50, openflow.Change{Flow: bad}))
		if _, refused := errors.AsType[openflow.Error](err); !refused {
			t.Fatalf("%s: %v", name, err)
		}
		b.holds(t, 0)
	}
	must.Pass(t, b.control.Apply(changes))
	b.holds(t, len(changes))
}

func TestWatchingKeepsARealBridgesRuleForFragments(t *testing.T) {
	b := newBridge(t)
	must.Pass(t, b.Exec(t.Context(), "ovs-ofctl set-frags br0 drop"))
	must.Pass(t, b.control.Watch(2))
	if rule, err := b.Output(t.Context(), "ovs-ofctl get-frags br0"); err != nil || strings.TrimSpace(rule) != "drop" {
		t.Errorf("the operator had fragments dropped, and now the rule is %q: %v", rule, err)
	}
}

// cookies returns those in the bridge's own listing.
func (b *bridge) cookies(t *testing.T) map[uint64]bool {
	listed := map[uint64]bool{}
	for word := range strings.FieldsSeq(must.Get(b.Output(t.Context(), "ovs-ofctl --no-stats dump-flows br0"))) {
		if number, ok := strings.CutPrefix(word, "cookie="); ok {
			listed[must.Get(strconv.ParseUint(strings.TrimSuffix(number, ","), 0, 64))] = true
		}
	}
	return listed
}

// Each flow's cookie is its own, so the bridge's listing in its own form says which must be in the copy.
func TestTheCopyAgreesWithTheBridgeWhateverTheTags(t *testing.T) {
	tags := []string{"0/0", "0", "0/0x1fff", "0x1000/0x1000", "0x2000/0x2000", "0x3000/0x3000", "0x7000/0xf000", "0x7005", "0x1005/0x1fff", "0x3005/0x3fff"}
	changeAtRandom(t, tags)
	// Without that one, no change has the whole table read again, which would hide a mistake.
	changeAtRandom(t, slices.DeleteFunc(tags, func(tag string) bool { return tag == "0x2000/0x2000" }))
}

func changeAtRandom(t *testing.T, tags []string) {
	b, random, file := newBridge(t), rand.New(rand.NewPCG(1, 2)), filepath.Join(t.TempDir(), "changes")
	cookie := 0
	for _, size := range []int{1, 5, 20, 1, 400, 3, 3000, 10} {
		var changes strings.Builder
		for range size {
			match := fmt.Sprintf("priority=%d,vlan_tci=%s", random.IntN(1+size/10), tags[random.IntN(len(tags))])
			if cookie++; random.IntN(3) == 0 {
				fmt.Fprintf(&changes, "delete_strict %s\n", match)
			} else {
				fmt.Fprintf(&changes, "add cookie=%d,%s,actions=drop\n", cookie, match)
			}
		}
		must.Pass(t, os.WriteFile(file, []byte(changes.String()), 0o600))
		must.Pass(t, b.Exec(t.Context(), "ovs-ofctl add-flows br0 %s", file))
		listed := b.cookies(t)
		must.Pass(t, testbed.Until(t.Context(), func() error {
			flows := b.monitor.Flows()
			stray := slices.ContainsFunc(flows, func(f openflow.Flow) bool { return !listed[f.Cookie] })
			if want := len(listed); stray || len(flows) != want {
				return fmt.Errorf("after %d changes the copy has %d flows and the bridge %d; some differ: %v", size, len(flows), want, stray)
			}
			return nil
		}))
	}
}

// heldUp is a connection that reads nothing while a lock is held.
type heldUp struct {
	net.Conn
	hold *sync.RWMutex
}

func (h heldUp) Read(b []byte) (int, error) {
	h.hold.RLock()
	h.hold.RUnlock() //nolint:staticcheck // It only waits.
	return h.Conn.Read(b)
}

func TestAFlowThatIsDeletedWhileTheMonitorIsPausedGoes(t *testing.T) {
	b := newBridge(t)
	must.Pass(t, b.AddFlow(t.Context(), "priority=5,actions=drop"))
	var hold sync.RWMutex
	var err error
	must.Pass(t, b.monitor.Sync())
	_ = b.monitor.Close()
	b.monitor, err = openflow.NewMonitor(t.Context(), func(handle func(openflow.Event)) (*openflow.Conn, error) {
		return openflow.Open(heldUp{must.Get(net.Dial("unix", b.Socket())), &hold}, handle)
	}, func(openflow.Change) {})
	must.Pass(t, err)

	changes := additions(20_000)
	func() {
		hold.Lock()
		defer hold.Unlock()
		must.Pass(t, b.control.Apply(changes))
		must.Pass(t, b.AddFlow(t.Context(), "priority=5,actions=normal"))
		must.Pass(t, b.Exec(t.Context(), "ovs-ofctl --strict del-flows br0 priority=5"))
	}()
	must.Pass(t, testbed.Until(t.Context(), func() error {
		flows := b.monitor.Flows()
		if len(flows) != len(changes) || slices.ContainsFunc(flows, func(f openflow.Flow) bool { return f.Priority == 5 }) {
			return fmt.Errorf("the monitor has %d flows, and the bridge %d", len(flows), len(changes))
		}
		return nil
	}))
}
