package trace_test

import (
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/adjacency"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/foreign"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

var served = netip.MustParsePrefix("10.1.0.0/16")

// world is a view, and what its switches have reported beside their links.
type world struct {
	*viewtest.Net
	reported map[string][]*pb.Flow
}

var (
	westEastFirewall = []netfile.Policy{{FromRegion: "west", ToRegion: "east", Via: netfile.Firewall}}
	web              = netfile.Service{Name: "web", Prefix: served, From: "w", To: "e"}
	tenant           = netfile.Service{Name: "web", Prefix: served, From: "w", To: "e", FromPort: "in", ToPort: "out", ToMAC: "06:00:00:00:00:02"}
)

// newWorld gives a network its links, as in "w-hub hub!dark", of which the second is down. A port is named after the switch that it faces.
// The switches e and dark are in the east, w and e are edges, and fw is a firewall. All say that they follow headers.
func newWorld(tb testing.TB, network netfile.Network, links string) *world {
	var down [][]string
	w := &world{reported: map[string][]*pb.Flow{}}
	for _, link := range strings.Fields(links) {
		ends := strings.FieldsFunc(link, func(r rune) bool { return r == '-' || r == '!' })
		if network.Links = append(network.Links, netfile.Link{A: ends[0], APort: ends[1], B: ends[1], BPort: ends[0], Cost: 5}); strings.Contains(link, "!") {
			down = append(down, ends)
		}
		for _, name := range ends {
			sw := netfile.Switch{Name: name, Region: "west", Role: netfile.Core}
			if role, has := map[string]plan.Role{"w": netfile.Edge, "e": netfile.Edge, "fw": netfile.Firewall}[name]; has {
				sw.Role = role
			}
			if name == "e" || name == "dark" {
				sw.Region = "east"
			}
			if w.reported[name] == nil {
				network.Switches = append(network.Switches, sw)
				w.has(name, segment.Condition{Kind: segment.Forwards})
			}
		}
	}
	w.Net = viewtest.New(tb, &network)
	w.Boot().Connect()
	for _, ends := range down {
		s := w.S[w.id(ends[0])]
		w.Commit(s.Report(s.Down(ends[1])))
	}
	return w
}

func (w *world) id(name string) ident.Switch {
	id, _ := w.View.Plan().Named(name)
	return id
}

// has adds entries: items or facts.
func (w *world) has(sw string, items ...interface{ Entry() segment.Entry }) *world {
	for _, item := range items {
		w.reported[sw] = append(w.reported[sw], item.Entry().Flow())
	}
	return w
}

// hops returns those through some switches.
func (w *world) hops(path ...string) (hops segment.Hops) {
	for i, next := range path[1:] {
		wires := w.View.Adjacencies(w.id(path[i])).Wires
		hops = append(hops, wires[slices.IndexFunc(wires, func(wire adjacency.Wire) bool { return wire.Port == next })].Own)
	}
	return hops
}

// lay gives the plan's service web its rules along a path, as in "w hub fw* hub e". The star is a waypoint.
func (w *world) lay(path string) *world {
	s, _ := w.View.Plan().Service("web")
	return w.layAs(s, path)
}

func (w *world) layAs(s plan.Service, path string) *world {
	chain, words := segment.Chain{From: fabric.ClaimOf(&s).Circuit, Serial: 1}, strings.Fields(path)
	names, stops := strings.Fields(strings.ReplaceAll(path, "*", "")), []int(nil)
	for i, word := range words {
		if filters := word != names[i]; filters || i == 0 || i == len(words)-1 {
			chain.Stops, stops = append(chain.Stops, segment.Stop{Switch: w.id(names[i]), Filter: filters}), append(stops, i)
		}
	}
	for i, at := range stops {
		w.has(names[at], fabric.New(w.View).Terms(&s).Rule(&chain, i, w.hops(names[at:stops[min(i+1, len(stops)-1)]+1]...)))
	}
	return w
}

// flows adds some that are written "SWITCH PRIORITY MATCH ACTION...". "SWITCH bridge" makes that a bridge with an agent that only reports,
// and "SWITCH moved" one with Cairn's own, which has its links, with twins, and the tenants' ports in and out.
func (w *world) flows(flows ...string) *world {
	for _, text := range flows {
		words := strings.Fields(text)
		switch sw := words[0]; words[1] {
		case "moved":
			w.has(sw, foreign.Fact{Trait: foreign.HandsOver}, on("in", foreign.Adopted), on("out", foreign.Adopted))
			for _, wire := range w.View.Adjacencies(w.id(sw)).Wires {
				w.has(sw, on(wire.Port, foreign.Adopted), on(wire.Port, foreign.Twinned))
			}
			fallthrough
		case "bridge":
			w.has(sw, foreign.Fact{Trait: foreign.IsBridge})
		default:
			w.reported[sw] = append(w.reported[sw], parseFlow(words[1:]))
		}
	}
	return w
}

func on(port string, trait foreign.Trait) foreign.Fact { return foreign.Fact{Port: port, Trait: trait} }

func parseFlow(words []string) *pb.Flow {
	number := func(s string) uint64 { n, _ := strconv.ParseUint(s, 0, 64); return n }
	f, bridge, conditions := &pb.Flow{Priority: uint32(number(words[0])), Match: new(pb.Match)}, foreign.Operators, []string(nil)
	for part := range strings.SplitSeq(words[1], ",") {
		switch name, value, _ := strings.Cut(part, "="); name {
		case "any":
		case "ingress":
			bridge = foreign.IngressFilter
		case "waypoint":
			bridge = foreign.WaypointFilter
		case "table":
			f.Table = uint32(number(value))
		case "cookie":
			f.Cookie = number(value)
		case "dst":
			f.Match.Prefix = evidence.PrefixBytes(netip.MustParsePrefix(value))
		case "label":
			f.Match.Label = number(value)
		case "in":
			f.Match.InPort = value
		default:
			conditions = append(conditions, part)
		}
	}
	f.Match.Other = bridge.Conditions(conditions...)
	for _, word := range words[2:] {
		a := &pb.Action{Kind: &pb.Action_Output{Output: word}}
		if label, ok := strings.CutPrefix(word, "push="); ok {
			a.Kind = &pb.Action_PushLabel{PushLabel: number(label)}
		} else if table, ok := strings.CutPrefix(word, "goto="); ok {
			a.Kind = &pb.Action_GotoTable{GotoTable: uint32(number(table))}
		} else if word == "pop" {
			a.Kind = &pb.Action_PopLabel{PopLabel: true}
		} else if word == "NORMAL" || strings.ContainsAny(word, "_:") {
			a.Kind = &pb.Action_Other{Other: word}
		}
		f.Actions = append(f.Actions, a)
	}
	return f
}

// snapshot reads each switch when a packet comes to it, unless it is whole.
func (w *world) snapshot(whole bool) *trace.Snapshot {
	s := trace.NewSnapshot()
	for _, l := range must.Get(lookup.NetworkOf(w.View)).Links() {
		s.AddLink(l)
	}
	read := func(sw string) {
		for _, f := range w.reported[sw] {
			s.AddFlow(sw, f)
		}
	}
	if s.View = func() *view.View { return w.View }; !whole {
		s.Read = read
		return s
	}
	for sw := range w.reported {
		read(sw)
	}
	return s
}

// audit returns the findings, in order.
func (w *world) audit(written ...plan.Service) (findings []string, coverage trace.Coverage) {
	coverage = trace.Audit(w.View.Plan(), w.snapshot(true), func(f trace.Finding) {
		findings = append(findings, strings.TrimSpace(fmt.Sprint(f.Service, " ", f.Fault, " ", f.Packet.Dst, " ", f.Way.Switches())))
	}, written...)
	slices.Sort(findings)
	return findings, coverage
}

// wantAudit also demands that nothing be left unfollowed.
func (w *world) wantAudit(t *testing.T, name string, want []string) {
	t.Helper()
	if got, coverage := w.audit(); !slices.Equal(got, want) || coverage.Unfollowed > 0 {
		t.Errorf("%s: found %q with %+v; want %q", name, got, coverage, want)
	}
}

// wantOutcomes follows an untagged packet from the port in of w.
func wantOutcomes(t *testing.T, what any, s *trace.Snapshot, want ...trace.Fate) {
	t.Helper()
	var got []trace.Fate
	for _, w := range trace.Follow(s, trace.Packet{End: trace.End{Switch: "w", Port: "in"}, Dst: served.Addr(), Tag: trace.Tag{Known: true}}) {
		got = append(got, w.Outcome())
	}
	if !slices.Equal(got, want) {
		t.Errorf("%v: the ways end as %q, want %q", what, got, want)
	}
}
