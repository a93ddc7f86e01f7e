package sim

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/delivery"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// fibreTime is how long a frame takes to the neighbour.
const fibreTime = 100 * time.Microsecond

// device is what outlasts a switch's agent.
type device struct {
	ports   []*port
	flows   map[string]reporter.Flow
	lineage *cert.Lineage
	// changed gives the time of each change that the agent has yet to see certified, and tags counts all.
	changed map[reporter.Tag]time.Duration
	tags    reporter.Tag
}

type port struct {
	reporter.Port
	owner *Switch
	peer  *port
}

// agent drives one run of a switch's real reporter. Whatever was scheduled for an earlier one comes to nothing.
type agent struct {
	*Switch
	machine *reporter.Machine
	alarm   alarm
	spins   int
}

// startAgents cables the founding switches, with light on every link, and starts them.
func (w *World) startAgents() {
	for id := range w.Cluster.Plan.NumLinks() {
		l := w.Cluster.Plan.Link(uint32(id)) //nolint:gosec // Links are numbered so.
		a := &port{Port: reporter.Port{Name: l.APort, Light: true}, owner: w.Switches[l.A]}
		a.peer = &port{reporter.Port{Name: l.BPort, Light: true}, w.Switches[l.B], a}
		a.owner.ports, a.peer.owner.ports = append(a.owner.ports, a), append(a.peer.owner.ports, a.peer)
	}
	for _, s := range w.Switches {
		s.startAgent()
	}
}

// startAgent replaces the switch's agent, as a crash would. The new one owes the view all that the old one did.
func (s *Switch) startAgent() {
	w, a := s.world, &agent{Switch: s}
	a.machine = reporter.New(w.clock(), reporter.Config{Key: s.key, Lineage: s.lineage, Observer: a, Certificates: &w.certificates, Seed: w.Operators.seed()})
	s.agent, s.pending = a, nil
	clear(s.changed)
	a.machine.Reconcile(w.clock(), s.newTag())
	a.flush()
}

func (s *Switch) newTag() reporter.Tag {
	s.tags++
	s.changed[s.tags] = s.world.now
	return s.tags
}

// setFlows gives a flow that the switch has a new cookie, so that it is a change.
func (a *agent) setFlows(observations ...*pb.Observation) {
	for i, o := range observations {
		f, tag := o.GetFlowSet(), reporter.Tag(0)
		key := string(fact.AppendFlowKey(nil, 0, f))
		if _, known := a.flows[key]; known {
			f.Cookie = uint64(a.tags)
		}
		if i == len(observations)-1 {
			tag = a.newTag()
		}
		if flow, err := reporter.NewFlow(f); a.world.must(err) {
			a.flows[key] = flow
			a.machine.SetFlow(a.world.clock(), flow, tag)
		}
	}
	a.flush()
}

// toggle cuts a link that has light, or mends one that has none. Both ends see that.
func (p *port) toggle() {
	for _, end := range [...]*port{p, p.peer} {
		s := end.owner
		end.Light = !end.Light
		s.agent.machine.SetPort(s.world.clock(), end.Port, s.newTag())
		s.agent.flush()
	}
}

func (a *agent) flush() {
	w := a.world
	if a.agent != a {
		return
	}
	effects := a.machine.Flush(w.clock())
	if effects.Lineage != nil {
		a.lineage = effects.Lineage
	}
	for _, e := range effects.Send {
		a.post(e)
	}
	for _, f := range effects.Frames {
		a.transmit(f)
	}
	for _, raw := range effects.Answers {
		if answer := new(pb.HomeMessage); answer.UnmarshalVT(raw) == nil {
			_ = a.machine.ReceiveAnswer(w.clock(), answer) // Nobody can be blamed.
		}
	}
	if effects.ListPorts {
		a.listPorts()
	}
	if effects.ListFlows {
		a.machine.ListFlows(reporter.NewListing(maps.Values(a.flows)))
	}
	if effects.ListPorts || effects.ListFlows || len(effects.Answers) > 0 {
		a.flush()
		return
	}
	if a.spins++; effects.Wake.After(w.clock()) {
		a.spins = 0
	} else if a.spins > maxSpins {
		w.Fail("the agent of %s never sleeps", a.name)
	}
	a.alarm.set(w, effects.Wake.Sub(w.clock()), a.flush)
}

func (a *agent) listPorts() {
	var ports []reporter.Port
	for _, p := range a.ports {
		ports = append(ports, p.Port)
	}
	a.machine.ListPorts(a.world.clock(), ports)
}

func (a *agent) post(e reporter.Envelope) {
	w, key := a.world, a.key.Public()
	if raw := e.Message.Contest; raw != nil {
		a.vouch(raw)
	}
	if w.config.Transcript != nil {
		w.log("%s -> c%d %d reports for %v, %d queries, backlog %d", a.name, e.To, len(e.Message.Reports), e.Message.Order, len(e.Message.Queries), e.Message.Backlog)
	}
	for _, n := range w.Nodes {
		if n.Signer.ID == e.To {
			travel(a.Switch, n, e.Stream, e.Message, func(m *pb.SwitchMessage) {
				n.handle(func() { n.hear(key, delivery.Path{Way: a, Stream: e.Stream}, m) })
			})
		}
	}
}

func (a *agent) transmit(f reporter.Frame) {
	i := slices.IndexFunc(a.ports, func(p *port) bool { return p.Name == f.Port && p.Light })
	if i < 0 {
		return
	}
	if tap := a.world.Network.Access.Tap; tap != nil {
		tap(f.Data)
	}
	far := a.ports[i].peer
	delay := fibreTime
	if jitter := a.world.Network.Access.FrameJitter; jitter > 0 {
		delay += a.world.Within(jitter)
	}
	a.world.After(delay, func() {
		if to := far.owner.agent; far.Light {
			to.machine.Deliver(a.world.clock(), far.Name, f.Data)
			to.flush()
		}
	})
}

func (a *agent) receive(from *Node, m *pb.HomeMessage) {
	w := a.world
	if a.agent != a {
		return
	}
	if w.config.Transcript != nil {
		w.log("%v -> %s receipt %t, %d records, credit %d %v", from, a.name, m.Receipt != nil, len(m.Records), m.Credit, m.Refusal.GetReason())
	}
	// A recovery may take back any key but a founding one. A controller that ran on still pushes to its holder.
	_, founding := w.Cluster.Plan.WithKey(a.key.Public().Array())
	if err := a.machine.Receive(w.clock(), from.Signer.ID, m); err != nil && !from.Faulty && (founding || w.Oracle.recovery == 0) {
		w.Fail("%s blames honest %v: %v", a.name, from, err)
	}
	a.flush()
}

// vouch tells the oracle of an entry that the agent has signed.
func (a *agent) vouch(raw []byte) *evidence.Entry {
	e, err := evidence.Parse(raw)
	if err != nil {
		panic("sim: an agent made a malformed entry: " + err.Error())
	}
	a.world.Oracle.signedAfter(e, a.machine.Roster().LastRecovery)
	return e
}

// Signed implements reporter.Observer, as the methods after it do.
func (a *agent) Signed(at evidence.Position, entry []byte) {
	if at.Seq == 0 {
		a.pending = nil
	}
	a.signed, a.pending = at, append(a.pending, pendingReport{a.vouch(entry), a.world.now})
	a.world.Traffic.Signed++
}

func (a *agent) Sent(ident.Member, evidence.Position) { a.world.Traffic.Sent++ }

func (a *agent) Refused(ident.Member, *pb.ReportRefusal) { a.world.Traffic.Refused++ }

func (a *agent) Saved(r reporter.Receipt) {
	var c pb.Certificate
	_ = c.UnmarshalVT(r.Certificate) // A malformed one names no block.
	if a.world.Oracle.ballots.blocks[ident.Sum(c.Header)] == nil {
		a.world.Fail("%s takes a receipt from a block that no controller has stored", a.name)
	}
	a.receipted = place{r.Epoch, r.Version}
	a.confirm(r.Position)
}

func (a *agent) Certified(tag reporter.Tag, _ uint64) {
	w := a.world
	if since, waits := a.changed[tag]; waits {
		w.Waits = append(w.Waits, w.now-since)
		delete(a.changed, tag)
	}
}

func (a *agent) Problem(_ ident.Member, err error) {
	a.world.log("%s: %v", a.name, err)
	if errors.Is(err, reporter.ErrLostReceipt) || errors.Is(err, reporter.ErrStolenKey) && !a.robbed {
		a.world.Fail("%s raises a false alarm: %v", a.name, err)
	}
}

// settled reports whether each agent takes the view to show its switch, as of a version that an honest node has.
func (w *World) settled() bool {
	return !slices.ContainsFunc(w.Switches, func(s *Switch) bool {
		return s.generation > 0 && !s.robbed && (s.Pending() > 0 || !s.receiptIsIn(&w.Oracle.Top.Header) || !s.agent.machine.Status().Settled)
	})
}

// showsAgents checks that the newest version has each switch's flows and links, as it must once the agents have seen all certified.
// A thief's changes may still be unknown to its victim.
func (w *World) showsAgents() {
	v := w.Oracle.Top.View
	for _, s := range w.Switches {
		if s.agent == nil || s.robbed || s.generation == 0 {
			continue
		}
		saved := map[string]reporter.Flow{}
		for _, f := range fact.Read(v.Tree(), fact.FlowsOf(s.ID, nil, fact.MaxPage)).Items {
			saved[string(fact.AppendFlowKey(nil, 0, f))], _ = reporter.NewFlow(f) // The view has checked it.
		}
		if len(s.flows) <= fact.MaxPage && !maps.Equal(saved, s.flows) || v.Stream(s.ID).Flows != int64(len(s.flows)) {
			w.Fail("the view has other flows than %s", s.name)
		}
		for _, p := range s.ports {
			if said := v.Port(s.ID, p.Name); said.SaysUp() != p.Light && !p.peer.owner.robbed {
				w.Fail("the view is wrong about port %s of %s", p.Name, s.name)
			}
		}
	}
}
