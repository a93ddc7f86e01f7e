package reporter_test

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/datagram"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/adjacency"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// node is a switch, and the driver of its machine.
type node struct {
	installs bool
	// numbered switches ask for their links' numbers, and adjacencies has the last that they were told.
	numbered    bool
	adjacencies *adjacency.Table
	reporter.NopObserver
	world   *world
	id      ident.Switch
	key     keys.Private[keys.Switch]
	lineage *cert.Lineage
	// machine is nil while the agent is stopped. A dead switch has no light either.
	machine *reporter.Machine
	dead    bool
	// barred says that no home admits the switch's key.
	barred bool
	flows  map[string]*pb.Flow
	costs  map[string]reporter.Port
	homes  []*cert.Member
	wake   time.Time

	signed   []*evidence.Entry
	frames   [][]byte
	sent     int
	savedBy  ident.Member
	problems []error
	// trusted holds each list of ports that the driver was told to trust.
	trusted [][]string
	// gates is the ports at which the switch admits labels. They outlast an agent.
	gates []string
	// tokens has those gates in full.
	tokens []reporter.Gate
	// portsOnly makes it a switch whose fence knows no tokens.
	portsOnly bool
	// reportOnly keeps this switch from fencing in a world that does.
	reportOnly bool
	// far lengthens its ways to and from the controllers.
	far time.Duration
	// offline switches reach no home.
	offline bool
	// envelopes counts all messages to controllers.
	envelopes int
	// reachesOnly is the one controller in reach, or 0.
	reachesOnly ident.Member
	// withholds says which of its frames a lying switch keeps back.
	withholds func(reporter.Frame) bool
	// listingTakes is how old a listing of the flows is when the machine gets it.
	listingTakes time.Duration
}

func (w *world) newNode(id ident.Switch) *node {
	return &node{
		world: w, id: id, key: w.Switches[id], lineage: w.Lineage(), flows: map[string]*pb.Flow{},
		costs: map[string]reporter.Port{"east": {Cost: floor}, "west": {Cost: floor}},
	}
}

func (n *node) Signed(_ evidence.Position, raw []byte) {
	n.signed = append(n.signed, must.Get(evidence.Parse(raw)))
}

func (n *node) Sent(ident.Member, evidence.Position) { n.sent++ }

func (n *node) Problem(_ ident.Member, err error) { n.problems = append(n.problems, err) }

func (n *node) Saved(r reporter.Receipt) {
	n.savedBy = r.Home
	if r.Position.Compare(n.world.View().Position(n.id)) > 0 {
		n.world.Fatalf("switch %d took a receipt for %v, which has not committed", n.id, r.Position)
	}
}

func (n *node) Certified(tag reporter.Tag, _ uint64) {
	if !n.world.certified[tag].IsZero() {
		n.world.Fatalf("change %d is certified twice", tag)
	}
	n.world.certified[tag] = n.world.now
}

func (n *node) start() {
	w := n.world
	config := reporter.Config{Key: n.key, Lineage: n.lineage, Observer: n, KeepAlive: w.keepAlive, Certificates: &w.cache, Fences: w.fences && !n.reportOnly}
	config.Installs, config.Numbers = n.installs, n.numbered
	config.Echoes = w.echoes
	if config.Tokens = config.Fences && !n.portsOnly; config.Tokens && n.gates != nil {
		config.Gates = n.tokens
	}
	binary.BigEndian.PutUint64(config.Seed[:], w.random.Uint64())
	n.machine, n.wake = reporter.New(w.now, config), time.Time{}
	n.do(func(*reporter.Machine) {})
}

func (n *node) stop() {
	n.machine, n.homes = nil, nil
	n.connect()
}

// setDead cuts or restores the power. The switch comes back with no flows.
func (n *node) setDead(dead bool) {
	n.dead, n.flows, n.gates = dead, map[string]*pb.Flow{}, nil
	if n.stop(); !dead {
		n.start()
	}
	n.eachFibre(func(f *fibre, end int) { f.tell(1-end, 0) })
}

func (n *node) eachFibre(do func(f *fibre, end int)) {
	for _, f := range n.world.fibres {
		if end := slices.Index(f.ends[:], n); end >= 0 {
			do(f, end)
		}
	}
}

func (n *node) setFlow(i int, out string) reporter.Tag {
	f, tag := flow(i, out), n.world.tag()
	n.flows[flowKey(f)] = f
	n.do(func(m *reporter.Machine) { m.SetFlow(n.world.now, must.Get(reporter.NewFlow(f)), tag) })
	return tag
}

func (n *node) deleteFlow(i int) {
	f, tag := flow(i, "any"), n.world.tag()
	delete(n.flows, flowKey(f))
	n.do(func(m *reporter.Machine) { m.DeleteFlow(n.world.now, must.Get(reporter.NewFlow(f)), tag) })
}

// fill changes the table without telling the agent.
func (n *node) fill(from, to int, out string) {
	for i := from; i < to; i++ {
		n.flows[flowKey(flow(i, out))] = flow(i, out)
	}
}

// do makes a call of the machine, and carries out its effects.
func (n *node) do(call func(*reporter.Machine)) {
	m, w := n.machine, n.world
	if m == nil {
		return
	}
	call(m)
	e := m.Flush(w.now)
	n.send(e.Frames)
	for _, envelope := range e.Send {
		if size := envelope.Message.SizeVT(); size > receipt.MaxSwitchMessage || !envelope.Stream && (size > datagram.MaxRequest || size > 2*reporter.MaxSmall && len(envelope.Message.Order) != 1) {
			w.Fatalf("a message has %d bytes", size)
		}
		n.travel(envelope.To, hop, func() { n.conn(envelope.To).receive(envelope.Message) })
	}
	n.adjacencies = cmp.Or(e.Adjacencies, n.adjacencies)
	if e.Gates != nil {
		ports := []string{}
		for _, g := range e.Gates {
			ports = append(ports, g.Port)
		}
		if w.onGates != nil {
			w.onGates(n, e.Gates)
		}
		n.trusted, n.gates, n.tokens = append(n.trusted, ports), ports, e.Gates
	}
	n.envelopes += len(e.Send)
	for _, raw := range e.Answers {
		if answer := new(pb.HomeMessage); answer.UnmarshalVT(raw) == nil {
			n.do(func(*reporter.Machine) { _ = m.ReceiveAnswer(w.now, answer) })
		}
	}
	if e.Lineage != nil {
		n.lineage = e.Lineage
	}
	if !e.Wake.IsZero() && (!n.wake.After(w.now) || e.Wake.Before(n.wake)) {
		n.wake = e.Wake
		w.after(max(e.Wake.Sub(w.now), 0), func() { n.do(func(*reporter.Machine) {}) })
	}
	if e.ListFlows {
		n.listFlows(m)
	}
	if e.ListPorts {
		n.do(n.listPorts)
	}
	if e.Homes != nil {
		n.homes = e.Homes
	}
}

func (n *node) send(frames []reporter.Frame) {
	for _, frame := range frames {
		if n.frames = append(n.frames, frame.Data); len(frame.Data) > reporter.MaxFrame {
			n.world.Fatalf("a frame has %d bytes", len(frame.Data))
		}
		n.eachFibre(func(f *fibre, end int) {
			if f.port[end] == frame.Port && (n.withholds == nil || !n.withholds(frame)) {
				f.carry(1-end, frame.Data)
			}
		})
	}
}

func (n *node) listPorts(m *reporter.Machine) {
	var ports []reporter.Port
	n.eachFibre(func(f *fibre, end int) {
		state := n.costs[f.port[end]]
		state.Name, state.Light = f.port[end], f.lit()
		ports = append(ports, state)
	})
	m.ListPorts(n.world.now, ports)
}

func (n *node) listFlows(m *reporter.Machine) {
	flows := reporter.NewListing(func(yield func(reporter.Flow) bool) {
		for _, f := range n.flows {
			yield(must.Get(reporter.NewFlow(f)))
		}
	})
	n.world.after(n.listingTakes, func() {
		if n.machine == m {
			n.do(func(*reporter.Machine) { m.ListFlows(flows) })
		}
	})
}

func (n *node) conn(home ident.Member) *conn {
	w := n.world
	i := slices.IndexFunc(w.conns, func(c *conn) bool { return c.node == n && c.home == home })
	if i < 0 {
		i, w.conns = len(w.conns), append(w.conns, &conn{node: n, home: home, plan: w.planAndStandings()})
	}
	return w.conns[i]
}

func (n *node) hasHome(id ident.Member) bool {
	return slices.ContainsFunc(n.homes, func(m *cert.Member) bool { return m.ID == id })
}

func (n *node) reaches(id ident.Member) bool {
	return !n.world.down[id] && !n.offline && !n.barred && (n.reachesOnly == 0 || n.reachesOnly == id)
}

// travel takes a message to or from a controller.
func (n *node) travel(id ident.Member, delay time.Duration, arrive func()) {
	w := n.world
	for again := n.reaches(id); again; again = w.copies > 0 && w.random.Float64() < w.copies {
		if w.jitter > 0 {
			delay += time.Duration(w.random.Int64N(int64(w.jitter)))
		}
		if w.loss == 0 || w.random.Float64() >= w.loss {
			w.after(delay+n.far, arrive)
		}
	}
}

// connect has the controllers forget a switch that has stopped, or is out of their reach. The switch is told nothing.
func (n *node) connect() {
	for _, c := range n.world.conns {
		if c.node == n && (n.machine == nil || !n.reaches(c.home)) {
			c.close()
		}
	}
}
