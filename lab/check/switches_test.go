package check_test

import (
	"net/netip"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/accuse"
	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// switches is what the drill's switches have signed so far.
type switches struct {
	state     *workload.State
	positions []evidence.Position
	// statements counts statements about all ports together, so each port's counter rises.
	statements uint64
}

func (d *drill) sign(r *pb.Report) []byte {
	entry := evidence.SignReport(d.Plan.Cluster(), d.Switches[r.Switch], r)
	d.add(switchFile, &history.Record_Signed{Signed: &history.Signed{Entry: entry}})
	return entry
}

func (d *drill) boot(sw int) []byte {
	d.positions[sw] = evidence.Position{Boot: d.positions[sw].Boot + 1}
	return d.sign(&pb.Report{Switch: uint32(sw), Generation: 1, Boot: d.positions[sw].Boot, Nonce: make([]byte, evidence.NonceSize)})
}

func (d *drill) report(sw int, observations ...*pb.Observation) []byte {
	at := &d.positions[sw]
	at.Seq++
	return d.sign(&pb.Report{Switch: uint32(sw), Generation: 1, Boot: at.Boot, Seq: at.Seq, Observations: observations})
}

func (d *drill) end(link, side int) *pb.End {
	d.statements++
	sw := d.state.Ends(link)[side]
	return &pb.End{Switch: uint32(sw), Port: d.w.Network.Links[link].Ends()[side].Name, Generation: 1, Boot: d.positions[sw].Boot, N: d.statements}
}

// up returns a link's "up" for its first end to report.
func (d *drill) up(link int, cost uint32) *pb.Observation {
	return d.upBetween(d.end(link, 0), d.end(link, 1), cost)
}

func (d *drill) upBetween(reporter, other *pb.End, cost uint32) *pb.Observation {
	s := &pb.LinkStatement{Low: reporter, High: other, Cost: cost}
	peer := d.Switches[s.High.Switch]
	if s.Low.Switch > s.High.Switch {
		s.Low, s.High = s.High, s.Low
	}
	raw := must.Get(s.MarshalVT())
	return &pb.Observation{Kind: &pb.Observation_LinkUp{LinkUp: &pb.LinkUp{Statement: raw, Countersignature: evidence.Countersign(d.Plan.Cluster(), peer, raw)}}}
}

func (d *drill) reportUp(link int, cost uint32) []byte {
	return d.report(d.state.Ends(link)[0], d.up(link, cost))
}

func (d *drill) reportDown(link, side int) []byte {
	end := d.end(link, side)
	return d.report(int(end.Switch), &pb.Observation{Kind: &pb.Observation_PortDown{PortDown: &pb.PortDown{Port: end.Port, N: end.N}}})
}

func flow(priority uint32, prefix netip.Prefix, out string) *pb.Flow {
	f := &pb.Flow{Priority: priority, Match: &pb.Match{Prefix: evidence.PrefixBytes(prefix)}}
	if out != "" {
		f.Actions = []*pb.Action{{Kind: &pb.Action_Output{Output: out}}}
	}
	return f
}

func (d *drill) number(name string) int {
	sw, _ := d.Plan.Named(name)
	return int(sw)
}

// load certifies the network as it is at time 0.
func (d *drill) load() {
	n := d.w.Network
	d.state, d.positions = workload.NewState(n), make([]evidence.Position, len(n.Switches))
	var entries [][]byte
	for sw := range n.Switches {
		entries = append(entries, d.boot(sw))
	}
	for i, l := range n.Links {
		entries = append(entries, d.reportUp(i, l.Cost))
	}
	flows := make([][]*pb.Observation, len(n.Switches))
	for _, f := range d.w.Flows {
		sw := d.number(f.Switch)
		flows[sw] = append(flows[sw], &pb.Observation{Kind: &pb.Observation_FlowSet{FlowSet: flow(f.Priority, f.Prefix, f.OutPort)}})
	}
	for sw := range flows {
		for some := range slices.Chunk(flows[sw], 256) {
			entries = append(entries, d.report(sw, some...))
		}
	}
	for some := range slices.Chunk(entries, 200) {
		d.commit(some...)
	}
}

// play plays the events in blocks of one span each, with that many questions after each block.
func (d *drill) play(span time.Duration, questions int) {
	var entries [][]byte
	due, asked := span, 0
	for _, e := range d.w.Events {
		for ; e.At > due; due += span {
			d.commit(entries...)
			for entries = nil; asked < int(due/span)*questions; asked++ {
				d.ask(d.w.Queries[asked%len(d.w.Queries)])
			}
		}
		entries = append(entries, d.reports(e)...)
	}
	d.commit(entries...)
}

func (d *drill) reports(e workload.Event) (entries [][]byte) {
	sw := d.number(e.Switch)
	if d.state.Apply(e) == 0 {
		return nil
	}
	links := d.state.LinksOf(sw)
	switch e.Kind {
	case workload.FlowAdd:
		return [][]byte{d.report(sw, &pb.Observation{Kind: &pb.Observation_FlowSet{FlowSet: flow(e.Priority, e.Prefix, e.Port)}})}
	case workload.FlowDel:
		return [][]byte{d.report(sw, &pb.Observation{Kind: &pb.Observation_FlowDelete{FlowDelete: flow(e.Priority, e.Prefix, "")}})}
	case workload.SwitchUp:
		entries = append(entries, d.boot(sw), d.report(sw, &pb.Observation{Kind: &pb.Observation_FlowsClear{FlowsClear: &pb.FlowsClear{}}}))
	case workload.SwitchDown:
	default:
		link, _ := d.state.LinkAt(e.Switch, e.Port)
		links = []int{link}
	}
	for _, link := range links {
		if d.state.Up(link) {
			entries = append(entries, d.reportUp(link, d.state.Cost(link)))
			continue
		}
		for side, end := range d.state.Ends(link) {
			if d.state.Alive(end) {
				entries = append(entries, d.reportDown(link, side))
			}
		}
	}
	return entries
}

// accuse returns a true proof against a member, of two votes that the history does not show.
func (d *drill) accuse(member ident.Member) []byte {
	vote := func(block ident.Hash) *pb.Vote {
		stamp := &pb.Stamp{Incarnation: d.Plan.Roster().Member(member).FirstIncarnation}
		return d.Signer(member).SignVote(&pb.Vote{Kind: cert.Prepare, Epoch: d.epoch, Term: d.term, Height: 1, Block: block[:], Stamp: stamp})
	}
	return accuse.DoubleVote(vote(ident.Hash{1}), vote(ident.Hash{2})).Raw
}
