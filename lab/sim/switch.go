package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/delivery"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	resendEvery = 200 * time.Millisecond
	// scoutAfter is how long an agent waits for its homes before it tries another controller.
	scoutAfter = 10 * time.Second
)

// Switch runs the real reporter (agent.go) if its world has agents. Otherwise it follows a script, so that a test of ordering
// decides what the replicas get: it signs what it is told to, heeds no credit, and has f+1 homes carry each report.
type Switch struct {
	ID ident.Switch
	// Saved is the newest position that a home has certified.
	Saved evidence.Position
	// Slowest is the longest that a report has waited for that.
	Slowest time.Duration

	world *World
	// key is of the generation that the switch knows to be enrolled, and nextKey waits for that.
	key, nextKey keys.Private[keys.Switch]
	// generation is 0 while the plan has neither key.
	generation uint32
	name       string
	signed     evidence.Position
	counter    uint64
	pending    []pendingReport

	agent *agent
	device
	// receipted is the version of the agent's newest receipt, which a liar may give before any honest node has committed that.
	receipted place
	// robbed is set once a thief has had one of its keys.
	robbed bool
}

type pendingReport struct {
	*evidence.Entry
	since time.Duration
}

func newSwitch(w *World, id ident.Switch) *Switch {
	s := &Switch{ID: id, world: w, key: w.Cluster.Switches[id], generation: 1, name: w.Cluster.Plan.Switch(id).Name}
	if s.equip(); !w.config.Agents {
		s.boot(1)
		s.resend()
	}
	return s
}

func (s *Switch) equip() {
	s.nextKey, s.device = s.key, device{flows: map[string]reporter.Flow{}, lineage: s.world.Oracle.lineage, changed: map[reporter.Tag]time.Duration{}}
}

// receiptIsIn reports whether a version is as new as the switch's newest receipt.
func (s *Switch) receiptIsIn(h *cert.Header) bool {
	return cmp.Or(cmp.Compare(h.Epoch, s.receipted.epoch), cmp.Compare(h.Version(), s.receipted.height)) >= 0
}

// newcomer adds a switch with no links, which waits to be enrolled.
func (w *World) newcomer() *Switch {
	s := &Switch{world: w, key: keys.FromSeed[keys.Switch](w.Operators.seed()), name: fmt.Sprint("new", len(w.Switches))}
	w.Switches = append(w.Switches, s)
	if s.equip(); w.config.Agents {
		s.startAgent()
	} else {
		s.resend()
	}
	return s
}

// Restart begins the next boot. All of a scripted switch's reports must be saved.
func (s *Switch) Restart() { s.boot(s.Saved.Boot + 1) }

func (s *Switch) boot(number uint64) {
	if s.agent != nil { // It finds the number itself.
		s.startAgent()
		return
	}
	if number <= s.Saved.Boot {
		s.world.Fail("switch %s uses boot %d again", s.name, number)
	}
	s.signed, s.pending = evidence.Position{Boot: number}, nil
	s.send(&pb.Report{Nonce: make([]byte, evidence.NonceSize)})
}

// follow boots with the next key once a version enrols it. What the old key has not got saved is void.
func (s *Switch) follow(v *view.View) {
	for _, key := range [...]keys.Private[keys.Switch]{s.nextKey, s.key} {
		if id, enrolled := v.Plan().WithKey(key.Public().Array()); enrolled {
			if generation := v.Plan().Switch(id).Generation; generation > s.generation {
				rekeyed := key.Public() != s.key.Public()
				if s.ID, s.key, s.generation = id, key, generation; rekeyed || s.agent == nil {
					s.boot(v.Position(id).Boot + 1)
				}
			}
			return
		}
	}
}

// forget is what a switch does on hearing of a recovery: it waits to be shown its key and number again.
func (s *Switch) forget() { s.generation, s.pending = 0, nil }

// Pending returns how many reports and changes wait to be saved, if the switch is enrolled.
func (s *Switch) Pending() int {
	if s.generation == 0 {
		return 0
	}
	return len(s.pending) + len(s.changed)
}

// Report signs and sends a random change of a flow or a link, if the switch's window has room.
func (s *Switch) Report() {
	switch w := s.world; {
	case s.agent == nil:
		s.offer(&pb.Report{Observations: []*pb.Observation{s.observe()}})
	case len(s.ports) > 0 && w.oneIn(3):
		pick(w, s.ports).toggle()
	default:
		s.ReportFlows(w.Rand.Uint32N(8), 1)
	}
}

// ReportFlows is Report for a run of flows.
func (s *Switch) ReportFlows(first uint32, count int) { s.offer(flowReport(first, count)) }

func flowReport(first uint32, count int) *pb.Report {
	r := new(pb.Report)
	for n := first; len(r.Observations) < count; n++ {
		r.Observations = append(r.Observations, viewtest.Set(viewtest.Flow(n, "e0")))
	}
	return r
}

// longestReport takes as much of a lane as a report can, at little cost to apply.
func longestReport() *pb.Report {
	r := flowReport(0, 1)
	r.ProtoReflect().SetUnknown(padding(evidence.MaxReportSize - 256))
	return r
}

func (s *Switch) offer(r *pb.Report) {
	if s.agent != nil {
		s.agent.setFlows(r.Observations...)
	} else if s.generation > 0 && len(s.pending) < evidence.Window && s.Saved.Boot >= s.signed.Boot {
		s.signed.Seq++
		s.send(r)
	}
}

func (s *Switch) observe() *pb.Observation {
	w := s.world
	if _, founding := w.Cluster.Plan.Named(s.name); !founding {
		return viewtest.Set(viewtest.Flow(w.Rand.Uint32N(8), "e0"))
	}
	links := w.Cluster.Plan.LinksOf(s.ID)
	link := w.Cluster.Plan.Link(links[w.Rand.IntN(len(links))])
	port := link.From(s.ID).Port
	o := viewtest.Set(viewtest.Flow(w.Rand.Uint32N(8), port))
	switch w.Rand.IntN(4) {
	case 0:
		s.counter++
		o = &pb.Observation{Kind: &pb.Observation_PortDown{PortDown: &pb.PortDown{Port: port, N: s.counter}}}
	case 1:
		low, high := w.Switches[link.A], w.Switches[link.B]
		if low.generation == 0 || high.generation == 0 || low.signed.Boot == 0 || high.signed.Boot == 0 {
			break
		}
		statement, _ := (&pb.LinkStatement{Low: low.end(link.APort), High: high.end(link.BPort), Cost: link.Floor + w.Rand.Uint32N(4)}).MarshalVT()
		countersignature := evidence.Countersign(w.Cluster.Plan.Cluster(), w.Switches[link.A+link.B-s.ID].key, statement)
		o = &pb.Observation{Kind: &pb.Observation_LinkUp{LinkUp: &pb.LinkUp{Statement: statement, Countersignature: countersignature}}}
	}
	return o
}

func (s *Switch) end(port string) *pb.End {
	s.counter++
	return &pb.End{Switch: uint32(s.ID), Port: port, Generation: s.generation, Boot: s.signed.Boot, N: s.counter}
}

func (s *Switch) sign(r *pb.Report, at evidence.Position) *evidence.Entry {
	r.Switch, r.Generation, r.Boot, r.Seq = uint32(s.ID), s.generation, at.Boot, at.Seq
	e, err := evidence.Parse(evidence.SignReport(s.world.Cluster.Plan.Cluster(), s.key, r))
	if err != nil {
		panic("sim: a switch made a malformed report: " + err.Error())
	}
	return e
}

// Rival returns what a thief of the switch's key might sign: another report for one of the places
// that are not saved yet, or for the next. If it is of a link, the other end may not have signed it.
func (s *Switch) Rival() *evidence.Entry {
	w, o := s.world, s.observe()
	s.robbed = true
	at := evidence.Position{Boot: max(1, s.signed.Boot), Seq: max(1, s.signed.Seq+1-w.Rand.Uint64N(uint64(len(s.pending))+1))}
	up := o.GetLinkUp()
	forged := up != nil && (s.agent != nil || !w.oneIn(4))
	if forged {
		up.Countersignature = evidence.Countersign(w.Cluster.Plan.Cluster(), s.key, up.Statement)
	}
	e := s.sign(&pb.Report{Observations: []*pb.Observation{o}}, at)
	if !forged {
		w.Oracle.Signed(e)
	}
	return e
}

// Contest returns the word of a holder of the switch's present key that there is another.
func (s *Switch) Contest() *evidence.Entry {
	e, _ := evidence.Parse(evidence.SignContest(s.world.Cluster.Plan.Cluster(), s.key, s.ID, s.generation)) // It is well-formed.
	s.world.Oracle.Signed(e)
	return e
}

func (s *Switch) send(r *pb.Report) {
	w, e := s.world, s.sign(r, s.signed)
	w.Oracle.Signed(e)
	s.pending = append(s.pending, pendingReport{e, w.now})
	s.submit(e)
}

func (s *Switch) submit(e *evidence.Entry) {
	key, m := s.key.Public(), &pb.SwitchMessage{Reports: [][]byte{e.Raw}}
	if e.Contest != nil {
		m = &pb.SwitchMessage{Contest: e.Raw}
	}
	for _, home := range s.inTouch() {
		s.world.After(time.Millisecond, func() { home.hear(key, delivery.Path{Way: s}, m) })
	}
}

func (s *Switch) resend() {
	for _, p := range s.pending {
		if s.world.now-p.since >= resendEvery {
			s.submit(p.Entry)
		}
	}
	s.world.After(resendEvery, s.resend)
}

// Homes returns the nodes of f+1 members of the newest roster.
func (s *Switch) Homes() []*Node {
	roster := s.world.Oracle.Roster()
	var homes []*Node
	for i := range roster.F() + 1 {
		id := roster.Members[(int(s.ID)+i*(roster.N()/(roster.F()+1)))%roster.N()].ID
		if s.agent != nil {
			id = reporter.Homes(roster, s.key.Public(), nil)[i].ID
		}
		for _, n := range s.world.Nodes {
			if n.Signer.ID == id {
				homes = append(homes, n)
			}
		}
	}
	return homes
}

// inTouch returns the switch's homes. Among 3f+3 members a quorum can leave them all out, so there a switch that
// has waited long turns to the others too. In any other cluster its homes must do.
func (s *Switch) inTouch() []*Node {
	w := s.world
	roster := w.Oracle.Roster()
	if roster.N()-quorumOf(roster) > roster.F() && len(s.pending) > 0 && w.now-s.pending[0].since >= scoutAfter {
		return w.Members()
	}
	return s.Homes()
}

// receipt takes a home's word, which the oracle has checked, of the switch's certified position.
func (s *Switch) receipt(from *Node, at evidence.Position) {
	if at.Compare(s.Saved) >= 0 && slices.Contains(s.inTouch(), from) {
		s.confirm(at)
	}
}

func (s *Switch) confirm(at evidence.Position) {
	for s.Saved = at; len(s.pending) > 0 && s.pending[0].Report.Compare(at) <= 0; s.pending = s.pending[1:] {
		s.Slowest = max(s.Slowest, s.world.now-s.pending[0].since)
	}
}

// Load has random switches report at about that rate a second, until the function returned is called.
func (w *World) Load(rate int) (stop func()) {
	stopped := false
	var next func()
	next = func() {
		if !stopped {
			w.Switches[w.Rand.IntN(len(w.Switches))].Report()
			w.After(w.Within(2*time.Second/time.Duration(rate)), next)
		}
	}
	w.After(0, next)
	return func() { stopped = true }
}

// Saved reports whether every switch's reports are saved.
func (w *World) Saved() bool {
	return !slices.ContainsFunc(w.Switches, func(s *Switch) bool { return s.Pending() > 0 })
}
