package ovs_test

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// attached is a driver, and the flows that it has told of.
type attached struct {
	*ovs.Driver
	stop                  func()
	stall, echoes, frames atomic.Int64
	sluggish              atomic.Bool
	mu                    sync.Mutex
	// flows has nil for one that has been deleted.
	flows map[string]*pb.Flow
}

func attach(t *testing.T, c ovs.Config) *attached {
	a := &attached{flows: map[string]*pb.Flow{}}
	c.Log = cmp.Or(c.Log, slog.New(slog.NewTextHandler(t.Output(), nil)))
	var err error
	a.Driver, a.stop, err = ovs.Attach(c, a)
	must.Pass(t, err)
	t.Cleanup(a.stop)
	for f := range a.Flows() {
		a.mu.Lock()
		// The driver is at work already, and what it has told of is no older than the listing.
		if _, told := a.flows[keyOf(f)]; !told {
			a.flows[keyOf(f)] = f
		}
		a.mu.Unlock()
	}
	if !c.ReportOnly {
		a.Fence([]string{})
	}
	return a
}

func keyOf(f *pb.Flow) string { return string(fact.AppendFlowKey(nil, 0, f)) }

func (*attached) SetPort(agent.Port, agent.Tag) error { return nil }
func (a *attached) Echoed(string)                     { a.echoes.Add(1) }
func (a *attached) SetStall(d time.Duration)          { a.stall.Store(int64(d)) }
func (*attached) Reconcile(agent.Tag)                 {}
func (a *attached) Deliver(string, []byte)            { a.frames.Add(1) }

func (a *attached) SetFlow(f *pb.Flow, _ agent.Tag) error {
	if a.sluggish.Load() {
		time.Sleep(100 * time.Microsecond)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.flows[keyOf(f)] = f
	return nil
}

func (a *attached) DeleteFlow(f *pb.Flow, _ agent.Tag) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.flows[keyOf(f)] = nil
	return nil
}

// await waits until the flows that have a cookie are, as "conditions:number of actions", those that are wanted.
func (a *attached) await(t *testing.T, cookie uint64, want ...string) {
	t.Helper()
	slices.Sort(want)
	must.Pass(t, testbed.Until(t.Context(), func() error {
		a.mu.Lock()
		defer a.mu.Unlock()
		var got []string
		for f := range maps.Values(a.flows) {
			if f != nil && f.Cookie == cookie {
				got = append(got, fmt.Sprint(f.Match.Other, ":", len(f.Actions)))
			}
		}
		if slices.Sort(got); !slices.Equal(got, want) {
			return fmt.Errorf("the flows are %q, and are to be %q", got, want)
		}
		return nil
	}))
}

func (b *bridge) addPort(t *testing.T, name string, number int) {
	must.Pass(t, b.Configure(t.Context(), "add-port br0 %s -- set Interface %[1]s type=patch options:peer=none ofport_request=%d", name, number))
}

func (b *bridge) fill(t *testing.T) {
	must.Pass(t, b.Configure(t.Context(), "-- --id=@t create Flow_Table flow_limit=1 overflow_policy=refuse -- set Bridge br0 flow_tables=0=@t"))
}

// entrance returns a service's first rule, which drops unless it is given a port.
func entrance(service uint32, port string) *pb.Flow {
	r := rule.Rule{Service: service, Match: rule.Match{Prefix: netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(service)}), 16)}}
	if port != "" {
		r.Action = rule.Action{Port: port, Next: rule.NewLabel(service, false, rule.Cleared, 9, 0)}
	}
	return r.Flow()
}

// carrying returns a bridge on which service 1 leaves by the port east.
func carrying(t *testing.T) (*bridge, *attached) {
	b := newBridge(t)
	b.addPort(t, "east", 5)
	a := attach(t, ovs.Config{Socket: b.Socket()})
	a.Install([]*pb.Flow{entrance(1, "east")}, nil)
	a.await(t, rule.Cookie|1, ":2")
	return b, a
}

func TestARefusedRuleKeepsNoDropOut(t *testing.T) {
	b, a := carrying(t)
	b.fill(t)
	a.Install([]*pb.Flow{entrance(2, ""), entrance(1, "")}, nil)
	a.await(t, rule.Cookie|1, ":0")
}

func TestABridgeWithNoRoomForItsFenceStillTakesADrop(t *testing.T) {
	b, a := carrying(t)
	b.fill(t)
	must.Pass(t, b.Exec(t.Context(), "ovs-ofctl del-flows br0 cookie=%#x/-1", rule.FenceCookie))
	a.await(t, rule.FenceCookie)
	a.Install([]*pb.Flow{entrance(1, "")}, nil)
	a.await(t, rule.Cookie|1, ":0")
}

func TestAnAgentThatOnlyReportsRemovesWhatAnEarlierOneInstalled(t *testing.T) {
	b, a := carrying(t)
	a.stop()
	must.Pass(t, b.AddFlow(t.Context(), "cookie=9,priority=5,actions=drop"))
	attach(t, ovs.Config{Socket: b.Socket(), ReportOnly: true})
	const trapAndOperators = 2
	b.holds(t, trapAndOperators)
}

func TestARuleDropsIfItsPortWentWhileNoAgentRan(t *testing.T) {
	b, a := carrying(t)
	a.stop()
	must.Pass(t, b.Configure(t.Context(), "del-port br0 east"))
	attach(t, ovs.Config{Socket: b.Socket()}).await(t, rule.Cookie|1, ":0")
}

func TestAPortIsKnownByItsWholeName(t *testing.T) {
	const name = "fifteen-byte-id"
	b := newBridge(t)
	must.Pass(t, b.Configure(t.Context(), "add-br br1 -- set Bridge br1 datapath_type=netdev"))
	for n := 5; n < 8; n++ {
		must.Pass(t, b.Configure(t.Context(), "add-port br1 %s-%d -- set Interface %[1]s-%[2]d type=patch options:peer=none ofport_request=%[2]d", name, n))
	}
	b.addPort(t, name, 5)
	b.addPort(t, name+"-guests", 6)
	a := attach(t, ovs.Config{Socket: b.Socket()})
	has := func(want ...string) error {
		var got []string
		for _, p := range a.Ports() {
			got = append(got, p.Name)
		}
		if slices.Sort(got); !slices.Equal(got, want) {
			return fmt.Errorf("the ports are %q, and are to be %q", got, want)
		}
		return nil
	}
	must.Pass(t, has(name, name+"-guests"))
	a.Install([]*pb.Flow{entrance(1, name+"-guests")}, nil)
	a.await(t, rule.Cookie|1, ":2")
	must.Pass(t, b.Configure(t.Context(), "del-port br0 %s-guests -- add-port br0 %[1]s-hosts -- set Interface %[1]s-hosts type=patch options:peer=none ofport_request=6", name))
	must.Pass(t, testbed.Until(t.Context(), func() error { return has(name, name+"-hosts") }))
	a.await(t, rule.Cookie|1, ":0")
}

func TestFlowsThatDifferOnlyInATagsPriorityAreToldApart(t *testing.T) {
	b := newBridge(t)
	ofctl := func(command, flow string) {
		t.Helper()
		must.Pass(t, b.Exec(t.Context(), "ovs-ofctl --strict %s br0 priority=9,ip,%s", command, flow))
	}
	ofctl("add-flow", "cookie=1,actions=normal")
	ofctl("add-flow", "cookie=1,vlan_tci=0x2000/0x2000,actions=drop")
	a := attach(t, ovs.Config{Socket: b.Socket(), ReportOnly: true})
	a.await(t, 1, ":1", "vlan_tci=0x2000/0x2000:0")

	for _, tag := range []string{"0", "0/0x1fff", "0x7005", "0x6000/0x6000"} {
		ofctl("add-flow", "cookie=1,vlan_tci="+tag+",actions=drop")
	}
	ofctl("del-flows", "vlan_tci=0x2000/0x2000")
	rest := []string{"vlan_tci=0x0000/0xe000,vlan_vid=0x0000:0", "vlan_vid=0x0000:0", "vlan_pcp=0x03,vlan_vid=0x1005:0", "vlan_tci=0x6000/0x6000:0"}
	a.await(t, 1, append(rest, ":1")...)
	ofctl("del-flows", "")
	a.await(t, 1, rest...)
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

	_, changes := rules(t, 20_000)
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

// holdingFlows relays a connection to a bridge. Once that has asked for the flow monitor, the bridge's side
// waits for the lock.
func holdingFlows(client net.Conn, socket string, hold *sync.RWMutex) {
	var monitors atomic.Bool
	relay(client, socket, func(message []byte) {
		monitors.CompareAndSwap(false, asksForMonitor(message))
	}, func() {
		if monitors.Load() {
			hold.RLock()
			defer hold.RUnlock()
		}
	})
}

func TestPortsDoNotWaitBehindFlows(t *testing.T) {
	b, socket := newBridge(t), filepath.Join(t.TempDir(), "br0.mgmt")
	l := must.Get(net.Listen("unix", socket))
	defer l.Close()
	var hold sync.RWMutex
	go func() {
		for client, err := l.Accept(); err == nil; client, err = l.Accept() {
			go holdingFlows(client, b.Socket(), &hold)
		}
	}()
	a := attach(t, ovs.Config{Socket: socket, ReportOnly: true})
	hold.Lock()
	defer hold.Unlock()
	b.addPort(t, "east", 5)
	must.Pass(t, testbed.Until(t.Context(), func() error {
		if len(a.Ports()) == 0 {
			return errors.New("the port is not known")
		}
		return nil
	}))
}

// refuseUpdates is a database in which every selection finds one interface, and nothing may be changed.
func refuseUpdates(conn net.Conn, name string, number int) {
	defer conn.Close()
	var request struct{ Params []any }
	if json.NewDecoder(conn).Decode(&request) != nil {
		return
	}
	var results []any
	for _, o := range request.Params[1:] {
		if o.(map[string]any)["op"] == "select" {
			id := []string{"uuid", "1"}
			results = append(results, map[string]any{"rows": []any{map[string]any{"name": name, "ofport": number, "mtu": 1500, "_uuid": id, "ports": id}}})
		} else {
			results = append(results, map[string]any{"error": "permission error"})
		}
	}
	_ = json.NewEncoder(conn).Encode(map[string]any{"result": results})
	_, _ = io.Copy(io.Discard, conn)
}

func TestAnMTUThatCannotBeRaisedIsAnErrorWhateverTheName(t *testing.T) {
	const name = "a-name-of-over-fifteen-bytes"
	b, dir := newBridge(t), t.TempDir()
	b.addPort(t, name, 5)
	l := must.Get(net.Listen("unix", filepath.Join(dir, "db")))
	defer l.Close()
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			go refuseUpdates(conn, name, 5)
		}
	}()
	log := must.Get(os.Create(filepath.Join(dir, "log")))
	defer log.Close()
	errorsOnly := slog.New(slog.NewTextHandler(log, &slog.HandlerOptions{Level: slog.LevelError}))
	attach(t, ovs.Config{Socket: b.Socket(), Database: l.Addr().String(), Log: errorsOnly}).Fence([]string{name})
	must.Pass(t, testbed.Until(t.Context(), func() error {
		if text := string(must.Get(os.ReadFile(log.Name()))); !strings.Contains(text, name) || !strings.Contains(text, "permission error") {
			return fmt.Errorf("the errors are %q", text)
		}
		return nil
	}))
}
