package bridge

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/agent/internal/frame"
	"github.com/cairn-sdn/cairn/agent/internal/layout"
	"github.com/cairn-sdn/cairn/agent/internal/wire"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/internal/switches/pipeline"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// diary is an agent that notes what it is told of ports and conditions.
type diary struct {
	sink
	mu    sync.Mutex
	notes []string
}

func (d *diary) note(format string, args ...any) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.notes = append(d.notes, fmt.Sprintf(format, args...))
	return nil
}

func (d *diary) take() (notes []string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	notes, d.notes = d.notes, nil
	return notes
}

func isShut(f *pb.Flow) bool {
	e, _ := segment.EntryOf(f)
	return e == segment.Condition{Kind: segment.GateShut, Port: "east"}.Entry()
}

func isForwards(f *pb.Flow) bool {
	e, _ := segment.EntryOf(f)
	return e == segment.Condition{Kind: segment.Forwards}.Entry()
}

func (d *diary) SetPort(p agent.Port, _ agent.Tag) error  { return d.note("light %v", p.Light) }
func (d *diary) SetFlow(f *pb.Flow, _ agent.Tag) error    { return d.note("shut %v", isShut(f)) }
func (d *diary) DeleteFlow(f *pb.Flow, _ agent.Tag) error { return d.note("shut %v", !isShut(f)) }
func (*diary) SetStall(time.Duration)                     {}

// Otherwise the view could show a link that is up and open, and then a service that stops for no cause.
func TestALinkIsReportedShutFromBeforeItsLightUntilItsGateIsLaid(t *testing.T) {
	told, r := new(diary), newReport()
	ps := newPorts(wire.NoBFD, make(chan struct{}, 1), r)
	ps.setLayout(&layout.Layout{Ports: map[string]layout.Port{"east": {Use: layout.Use{Role: layout.Link}, Number: pipeline.FirstPort}}})
	ps.tell(told)
	r.tell(told)
	want := func(notes ...string) {
		t.Helper()
		if got := told.take(); !slices.Equal(got, notes) {
			t.Fatalf("the agent is told %q, not %q", got, notes)
		}
	}
	light := func(lit bool) {
		ps.saw(openflow.PortChange{Port: openflow.Port{Number: pipeline.FirstPort, Name: "east", Live: lit}})
	}
	var before map[string]wire.Stance
	for token := range byte(2) {
		light(true)
		want("shut true", "light true")
		ps.saw(openflow.Frame{In: pipeline.FirstPort, Data: frame.Frame{}.Wrap(frame.NearestBridge, [6]byte{2})})
		ps.SetGates([]agent.Gate{{Port: "east", In: agent.Token{2, token}, Out: agent.Token{6}}})
		ps.laid(before, 0) // This is late word of the gate from before the cut.
		want()
		before = ps.look().links
		ps.laid(before, 0)
		want("shut false")
		light(false)
		want("light false")
	}
}

func TestOnlyTheLossOfALinkCallsForAnEmptyCache(t *testing.T) {
	ps := newPorts(wire.DefaultBFD, make(chan struct{}, 1), newReport())
	ps.setLayout(&layout.Layout{Ports: map[string]layout.Port{"east": {Use: layout.Use{Role: layout.Link}, Number: pipeline.FirstPort}}})
	ps.tell(new(diary))
	session := func(up bool) bool {
		return ps.saw(openflow.PortChange{Port: openflow.Port{Number: pipeline.FirstPort, Name: "east", Live: true, Chosen: up}})
	}
	hear := func(flags frame.Flags, from [6]byte) {
		ps.saw(openflow.Frame{In: pipeline.FirstPort, Data: frame.Frame{Flags: flags}.Wrap(frame.NearestBridge, from)})
	}
	token := agent.Token{2, 1}
	session(true)
	hear(0, [6]byte{2})
	ps.SetGates([]agent.Gate{{Port: "east", In: token, Out: agent.Token{6}}})
	for _, cut := range []bool{false, true} {
		if !session(false) {
			t.Fatal("the fall of the session is no loss")
		}
		if hear(frame.IsEcho|frame.IsProbe, token); ps.look().links["east"].Health != pipeline.Up {
			t.Fatal("no echo stands in for the session")
		}
		for i := 0; cut && i <= wire.MissedBFD; i++ {
			ps.eachLink(func(_ string, p *port) { p.link.Probe() })
		}
		if session(true) || ps.look().cutInAlarm != cut || ps.look().cutInAlarm {
			t.Errorf("with a cut %t, the cache is not to be emptied just for that", cut)
		}
	}
}

// reporting gives the switch an agent that only reports, on the operator's bridge.
func (s *lone) reporting() *observer {
	s.stop()
	must.Pass(s, s.config.complete())
	s.config.ReportOnly = true
	o := newObserver(s.config)
	s.serve(o.serve, must.Get(s.config.newAgent(o, nil)))
	return o
}

func TestAnAgentThatOnlyReportsKnowsAPortByItsWholeName(t *testing.T) {
	const name = "fifteen-byte-id"
	s := newLone(t)
	add := func(bridge, name string, number int) {
		must.Pass(t, s.bridge.Configure(t.Context(), "add-port %s %s -- set Interface %[2]s type=patch options:peer=none ofport_request=%d", bridge, name, number))
	}
	must.Pass(t, s.bridge.Configure(t.Context(), "add-br br1 -- set Bridge br1 datapath_type=%s", testbed.Datapath()))
	for n := 5; n < 8; n++ {
		add("br1", fmt.Sprint(name, "-", n), n)
	}
	add("br0", name, 5)
	add("br0", name+"-guests", 6)
	o := s.reporting()
	has := func(want ...string) bool {
		var got []string
		for _, p := range o.Ports() {
			got = append(got, p.Name)
		}
		return slices.Equal(slices.Sorted(slices.Values(got)), append(want, layout.FarHandover))
	}
	if !has(name, name+"-guests") {
		t.Errorf("the ports are %v", o.Ports())
	}
	must.Pass(t, s.bridge.Configure(t.Context(), "del-port br0 %s-guests", name))
	add("br0", name+"-hosts", 6)
	s.until(func() bool { return has(name, name+"-hosts") })
}

func TestAnAgentThatOnlyReportsPutsItsTrapBack(t *testing.T) {
	s := newLone(t)
	s.reporting()
	for _, change := range []string{"del-flows br0", "mod-flows br0 dl_type=0x88b5,actions=drop"} {
		must.Get(s.bridge.Flows(t.Context(), "%s", change))
		s.until(func() bool {
			return strings.Contains(must.Get(s.bridge.Flows(t.Context(), "dump-flows br0")), "controller(")
		})
	}
}

func TestAnAgentThatOnlyReportsRemovesWhatAnEarlierOneInstalled(t *testing.T) {
	const later = 20
	s := newLone(t)
	s.adopt(sender, layout.Use{Role: layout.Tenant})
	s.adopt("red", layout.Use{Role: layout.Tenant})
	from, to := s.listen(sender, 0), s.listen("red", openPort)
	s.carry("red")
	barrier(s, from, to, 10)
	// The next agent that installs must not go back to the old rules either.
	for _, reportOnly := range []bool{true, false} {
		s.stop()
		s.config.ReportOnly = reportOnly
		s.start()
		from.send(openPort, later)
		if forwards := slices.ContainsFunc(slices.Collect(s.worker.report.flows()), isForwards); forwards == reportOnly {
			t.Errorf("with ReportOnly %v, it says that it forwards: %v", reportOnly, forwards)
		}
	}
	s.carry("red")
	if barrier(s, from, to, 30); to.has(later) {
		t.Error("a rule has outlived its agent")
	}
}
