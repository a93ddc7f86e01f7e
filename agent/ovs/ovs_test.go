package ovs_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
	"github.com/cairn-sdn/cairn/proto/pb"
)

var encode, describe = ovs.Translators()

// rules returns rules of every form, with prefixes of every length, and the changes that add them.
func rules(t testing.TB, labels int) (flows []*pb.Flow, changes []openflow.Change) {
	random := rand.New(rand.NewPCG(1, 2))
	label := func() rule.Label {
		return rule.NewLabel(1+random.Uint32N(rule.MaxService), random.IntN(2) == 0, rule.Stage(random.IntN(5)), random.Uint32N(rule.TopRank), random.Uint32())
	}
	var matches []rule.Match
	for _, addr := range []netip.Addr{netip.MustParseAddr("203.0.113.255"), netip.MustParseAddr("2001:db8::ffff")} {
		for bits := range addr.BitLen() + 1 {
			matches = append(matches, rule.Match{Prefix: netip.PrefixFrom(addr, bits).Masked()})
		}
	}
	east, tagged := rule.Attachment{Port: "east"}, rule.Attachment{Port: "east", VLAN: 4094}
	for _, m := range slices.Clone(matches[20:40]) {
		matches = append(matches, rule.Match{Prefix: m.Prefix, From: east}, rule.Match{Prefix: m.Prefix, From: tagged})
	}
	for range labels {
		matches = append(matches, rule.Match{Label: label()})
	}
	for i, m := range matches {
		f := rule.Rule{Service: 7, Match: m, Action: []rule.Action{
			{}, {Deliver: true}, {Port: "east", Next: label()}, rule.Exit{Attachment: east}.Action(), rule.Exit{Attachment: tagged, MAC: rule.MAC{6, 5}}.Action(),
		}[i%5]}.Flow()
		flow, err := encode(f)
		must.Pass(t, err)
		flows, changes = append(flows, f), append(changes, openflow.Change{Flow: flow})
	}
	return flows, changes
}

func TestARuleIsDescribedAsItWasGiven(t *testing.T) {
	flows, changes := rules(t, 1000)
	for i, c := range changes {
		if got := describe(c.Flow); !proto.Equal(got, flows[i]) {
			t.Fatalf("%v became %v", flows[i], got)
		}
	}
}

func TestARuleForAMissingPortDrops(t *testing.T) {
	flow, err := encode(rule.Rule{Service: 1, Match: rule.Match{Label: 1 << 40}, Action: rule.Action{Port: "west", Next: 1 << 39}}.Flow())
	if err != nil || len(flow.Actions) > 0 || len(flow.Match) == 0 {
		t.Errorf("%+v, %v", flow, err)
	}
}

func TestARuleThatWasRewrittenIsNotTakenForOne(t *testing.T) {
	label := rule.NewLabel(7, false, rule.Cleared, 9, 0)
	last := must.Get(encode(rule.Rule{Service: 7, Match: rule.Match{Label: label}, Action: rule.Action{Deliver: true}}.Flow()))
	last.Actions = []openflow.Action{openflow.PopMPLS(0x86dd)}
	onward := must.Get(encode(rule.Rule{Service: 7, Match: rule.Match{Label: label}, Action: rule.Action{Port: "east", Next: label - 1}}.Flow()))
	onward.Actions = slices.DeleteFunc(onward.Actions, openflow.ForgetInPort().Equal)
	for _, f := range []openflow.Flow{last, onward} {
		if r, ok := rule.Parse(describe(f)); ok {
			t.Errorf("%v is taken for %+v", f.Actions, r)
		}
	}
}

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
	b.holdsBut(t, count, func(uint64) bool { return false })
}

// fenceHas is holds, less the flows that are beside the fence.
func (b *bridge) fenceHas(t testing.TB, count int) {
	t.Helper()
	b.holdsBut(t, count, besideFence)
}

func besideFence(cookie uint64) bool {
	return cookie == rule.FilterCookie || cookie == rule.DoorCookie || cookie == rule.SentryCookie
}

func (b *bridge) holdsBut(t testing.TB, count int, leftOut func(cookie uint64) bool) {
	t.Helper()
	must.Pass(t, testbed.Until(t.Context(), func() error {
		err := b.monitor.Sync()
		if n := len(slices.DeleteFunc(b.monitor.Flows(), func(f openflow.Flow) bool { return leftOut(f.Cookie) })); err == nil && n != count {
			err = fmt.Errorf("the bridge has %d flows, and is to have %d", n, count)
		}
		return err
	}))
}

func removals(changes []openflow.Change) []openflow.Change {
	changes = slices.Clone(changes)
	for i := range changes {
		changes[i].Remove = true
	}
	return changes
}

func TestARealBridgeGivesRulesBackAsTheyWereGiven(t *testing.T) {
	b := newBridge(t)
	flows, changes := rules(t, 5000)
	must.Pass(t, b.control.Apply(changes))
	b.holds(t, len(flows))
	shown := map[string]openflow.Flow{}
	for _, f := range b.monitor.Flows() {
		shown[f.Key()] = f
	}
	for i, c := range changes {
		if got := describe(shown[c.Key()]); !proto.Equal(got, flows[i]) {
			t.Fatalf("%v became %v", flows[i], got)
		}
	}
	must.Pass(t, b.control.Apply(removals(changes)))
	b.holds(t, 0)
}

func TestARealBridgeTakesAllOfABundleOrNone(t *testing.T) {
	b := newBridge(t)
	_, changes := rules(t, 0)
	for name, bad := range map[string]openflow.Flow{
		"refused when added":     {Match: openflow.Match{openflow.Exactly(openflow.MPLSLabel, uint32(99))}},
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

func BenchmarkBundleOf10000Rules(b *testing.B) {
	bridge := newBridge(b)
	_, changes := rules(b, 10_000)
	changes = changes[len(changes)-10_000:]
	for b.Loop() {
		must.Pass(b, bridge.control.Apply(changes))
		b.StopTimer()
		must.Pass(b, bridge.control.Apply(removals(changes)))
		b.StartTimer()
	}
}

// FuzzDescribe checks that the view takes whatever match a bridge has, and tells it from a wider one.
func FuzzDescribe(f *testing.F) {
	f.Add(uint16(0x0800), uint32(openflow.IPv4Dst), true, []byte{10, 0, 0, 0, 255, 0, 255, 0}, uint8(40))
	f.Add(uint16(0x8847), uint32(openflow.MPLSLabel), false, []byte{0, 0, 0, 0}, uint8(1))
	f.Add(uint16(0x86dd), uint32(0xffff<<7), true, []byte(strings.Repeat("x", 200)), uint8(2))
	f.Fuzz(func(t *testing.T, ethType uint16, id uint32, masked bool, data []byte, actions uint8) {
		field := openflow.Field{ID: openflow.FieldID(id % (1 << 23)), Masked: masked, Data: data[:min(len(data), 255)]}
		wide := openflow.Flow{Match: openflow.Match{openflow.Exactly(openflow.EthType, ethType)}}
		flow := openflow.Flow{Match: append(wide.Match, field), Actions: slices.Repeat([]openflow.Action{openflow.SetField(field)}, int(actions))}
		got := describe(flow)
		must.Pass(t, evidence.CheckFlow(got))
		// A bridge has no field twice, and leaves out one whose mask is empty.
		possible := field.ID != openflow.EthType && (!masked || slices.Max(append([]byte{0}, field.Data[len(field.Data)/2:]...)) > 0)
		if possible && proto.Equal(got.Match, describe(wide).Match) {
			t.Errorf("%v is lost in %v", field, got)
		}
	})
}

func FuzzFrame(f *testing.F) {
	f.Add(ovs.Wrap([6]byte{}, []byte("hello")))
	f.Fuzz(func(t *testing.T, b []byte) {
		ovs.Unwrap(b)
		b = b[:min(len(b), agent.MaxFrame)]
		if payload, ok := ovs.Unwrap(ovs.Wrap([6]byte{2}, b)); !ok || !bytes.Equal(payload, b) {
			t.Errorf("%x became %x", b, payload)
		}
	})
}
