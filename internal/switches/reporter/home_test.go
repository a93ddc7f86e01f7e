package reporter_test

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A lie replaces a home's message with others. A lying home also drops every report.
type lie func(c *conn, honest *pb.HomeMessage) []*pb.HomeMessage

// standBy is how long each standby waits for the one before it.
const standBy = 60 * time.Millisecond

// conn is what one controller knows of one switch, written plainly. The simulator has the real thing.
type conn struct {
	node        *node
	home        ident.Member
	deafToPolls bool
	// One that withholds carries reports, and proves nothing. credit is what it grants, or nil for plenty.
	withholds bool
	credit    *uint32
	// dropped says that it has taken up a report whose carrier is well.
	dropped bool
	// refused has the reports that wait for the controller to be fresh.
	refused [][]byte
	epoch   uint64
	plan    string
	awaited []*evidence.Report
	holds   *pb.Holdings
	// shown is the last certificate that the switch has shown.
	shown             []byte
	messages, queries int
	// backlog is what the switch last said waits for credit.
	backlog uint32
}

func (c *conn) isRefused() bool { return len(c.refused) > 0 }

// close has the controller forget the switch, as in a restart.
func (c *conn) close() {
	w := c.node.world
	w.conns = slices.DeleteFunc(slices.Clone(w.conns), func(o *conn) bool { return o == c })
}

func (c *conn) receive(message *pb.SwitchMessage) {
	w := c.node.world
	c.backlog = message.Backlog
	if c.messages++; message.Relayed != nil {
		c.relayed(message.Relayed)
	}
	if answer := c.answer(message); answer.SizeVT() > 0 {
		c.send(answer)
	}
	for _, raw := range message.Reports {
		r := must.Get(evidence.Parse(raw)).Report
		switch place := slices.Index(message.Order, uint32(c.home)); {
		case r.Compare(w.View().Position(r.Switch)) <= 0:
		case w.stale:
			c.refused = message.Reports
			c.send(refusal(r.Position, pb.RefusalReason_REFUSAL_REASON_STALE))
		case w.busy:
			c.send(refusal(r.Position, pb.RefusalReason_REFUSAL_REASON_BUSY))
		case (place <= 0 || message.Late) && w.slowness > 0:
			w.spread[string(raw)] = true
			w.after(w.slowness, func() { c.carry(raw) })
		case place <= 0 || message.Late:
			c.carry(raw)
		default:
			w.after(time.Duration(place)*standBy, func() {
				if !w.spread[string(raw)] {
					c.dropped = !w.down[ident.Member(message.Order[0])]
					c.carry(raw)
				}
			})
		}
	}
}

func (c *conn) carry(raw []byte) {
	w, r := c.node.world, must.Get(evidence.Parse(raw)).Report
	if c.awaited = append(c.awaited, r); w.lies[c.home] != nil || w.discard != nil && w.discard(r) || r.Compare(w.View().Position(r.Switch)) <= 0 {
		return
	}
	w.spread[string(raw)] = true
	if err := w.Submit(raw); err != nil && !errors.Is(err, view.ErrNotEnrolled) {
		w.Fatalf("switch %d signed an invalid report: %v", r.Switch, err)
	}
}

// answer returns what a message is owed at once.
func (c *conn) answer(message *pb.SwitchMessage) *pb.HomeMessage {
	w, id := c.node.world, uint32(c.node.id)
	if c.holds, c.epoch = message.Holds, message.Epoch; message.Newest != nil {
		c.shown = message.Newest
	}
	if message.Contest != nil && w.lies[c.home] == nil && w.View().Screen(must.Get(evidence.Parse(message.Contest))) == nil {
		must.Pass(w, w.Submit(message.Contest))
	}
	var scopes []*pb.RecordScope
	if message.Unenrolled || c.epoch < w.Ring.Lineage().Roster().Epoch {
		scopes = append(scopes, &pb.RecordScope{Standings: true, Enrolments: []uint32{id}})
	}
	scopes = append(scopes, c.wiring(w.View().Plan())...)
	var reports []*evidence.Report
	for _, raw := range message.Reports {
		reports = append(reports, must.Get(evidence.Parse(raw)).Report)
	}
	scopes = append(scopes, w.receiptFor(&reports)...)
	for _, q := range message.Queries {
		if c.queries++; !q.Neighbours {
			scopes = append(scopes, proto.CloneOf(q.Scope))
		} else if w.tellsNeighbours || w.fences {
			scopes = append(scopes, &pb.RecordScope{Enrolments: []uint32{id - 1, id + 1}})
		}
	}
	answer := c.prove(scopes...)
	answer.Echo, answer.Switches = message.Probe.GetSent(), w.claimedSize
	return answer
}

// wiring returns the records that would bring the switch's holdings up to a plan.
func (c *conn) wiring(p *plan.Plan) []*pb.RecordScope {
	var digest receipt.WiringDigest
	peers := new(pb.RecordScope)
	for _, id := range p.LinksOf(c.node.id) {
		wire := p.Link(id).From(c.node.id)
		digest.Add(wire, p.Switch(wire.Peer).Generation, p.Switch(wire.Peer).Revoked)
		peers.Enrolments = append(peers.Enrolments, uint32(wire.Peer))
	}
	if c.holds.GetAdjacencies() {
		digest.AddNumbers(c.node.world.View().Adjacencies(c.node.id).Record())
	}
	if held := c.holds.GetWiring(); len(held) == 0 || slices.Equal(held, digest[:]) {
		return nil
	}
	return []*pb.RecordScope{{Floors: true, Adjacencies: c.holds.GetAdjacencies()}, peers}
}

func (c *conn) committed() {
	w := c.node.world
	for _, raw := range c.refused {
		c.carry(raw)
	}
	c.refused = nil
	scopes := w.receiptFor(&c.awaited)
	if plan := w.planAndStandings(); plan != c.plan {
		c.plan, scopes = plan, slices.Concat(scopes, []*pb.RecordScope{{Standings: true}}, c.wiring(w.View().Plan()))
	}
	if len(scopes) > 0 {
		message := c.prove(scopes...)
		message.Dropped, c.dropped = c.dropped, false
		c.send(message)
	}
}

func (w *world) planAndStandings() string {
	return fmt.Sprint(w.View().Plan().Hash(), len(slices.Collect(w.View().Convictions())))
}

// relayed answers a poll, and keeps nothing of it but its reports.
func (c *conn) relayed(parcel *pb.RelayParcel) {
	w, signed, poll := c.node.world, new(pb.SignedPoll), new(pb.SwitchMessage)
	if w.polls++; !w.answersPolls || c.deafToPolls || w.stale || w.lies[c.home] != nil {
		return
	}
	must.Pass(w, errors.Join(signed.UnmarshalVT(parcel.Content), poll.UnmarshalVT(signed.Poll)))
	sw, ok := w.View().Plan().WithKey([keys.PublicSize]byte(signed.Key))
	if !ok {
		return
	}
	if !w.nodes[sw].key.Public().Verify(keys.Poll, w.Plan.Cluster(), ident.Sum(signed.Poll), signed.Signature) {
		w.Fatalf("switch %d has not signed its poll", sw)
	}
	receipt.Unseal(poll, w.nodes[sw].key.Public(), c.home, w.Signer(c.home).Key)
	passing := &conn{node: w.nodes[sw], home: c.home}
	c.send(&pb.HomeMessage{Relayed: &pb.RelayParcel{Path: parcel.Path, Content: must.Get(passing.answer(poll).MarshalVT())}})
	for _, raw := range poll.Reports {
		passing.carry(raw)
	}
}

// receiptFor removes the reports that are saved, and returns the scope of their receipt, if there are any.
func (w *world) receiptFor(reports *[]*evidence.Report) []*pb.RecordScope {
	waiting := len(*reports)
	*reports = slices.DeleteFunc(*reports, func(r *evidence.Report) bool { return r.Compare(w.View().Position(r.Switch)) <= 0 })
	return make([]*pb.RecordScope, min(waiting-len(*reports), 1))
}

func (c *conn) prove(scopes ...*pb.RecordScope) *pb.HomeMessage {
	ring, message := c.node.world.Ring, new(pb.HomeMessage)
	if changes := ring.News(c.epoch); len(changes) > 0 {
		message = news(changes...)
	}
	for _, scope := range scopes {
		if v := ring.Latest(); scope == nil {
			message.Receipt = packed(v, c.node.id)
		} else {
			message.Records = append(message.Records, record(v, c.node.id, scope).Records...)
		}
	}
	return message
}

func (c *conn) send(honest *pb.HomeMessage) {
	w, messages, delay, to := c.node.world, []*pb.HomeMessage{honest}, hop, c.node.machine
	if !w.stale && !w.busy {
		honest.Credit = 512 << 10
	}
	if c.credit != nil {
		honest.Credit = *c.credit
	}
	if c.withholds {
		honest.Records, honest.Receipt = nil, nil
	}
	lie := w.lies[c.home]
	if lie != nil {
		messages, delay = lie(c, honest), hop/2 // Lies come first.
	}
	c.node.travel(c.home, delay, func() {
		for _, message := range messages {
			var err error
			if c.node.machine == to {
				c.node.do(func(m *reporter.Machine) { err = m.Receive(w.now, c.home, message) })
			}
			if err != nil && lie == nil {
				w.Fatalf("switch %d rejects an honest home: %v", c.node.id, err)
			} else if err != nil {
				c.node.problems = append(c.node.problems, err)
			}
		}
	})
}

func record(v *versions.Version, sw ident.Switch, scope *pb.RecordScope) *pb.HomeMessage {
	return &pb.HomeMessage{Credit: 512 << 10, Records: []*pb.SwitchRecord{{
		Certificate: must.Get(v.Proof.Certificate.MarshalVT()), Switch: uint32(sw), Scope: scope, Proof: receipt.AppendProof(nil, v.View.Tree(), sw, scope),
	}}}
}

func packed(v *versions.Version, sw ident.Switch) []byte {
	return receipt.NewProver(v.Proof.Certificate, v.View.Tree()).Append(nil, sw)
}

// unpack puts a message's receipt among its records, where a lie can alter it.
func (c *conn) unpack(m *pb.HomeMessage) {
	if m.Receipt != nil {
		m.Records, m.Receipt = append(m.Records, must.Get(receipt.Unpack(c.node.world.Ring.Lineage(), m.Receipt))), nil
	}
}

func refusal(at evidence.Position, reason pb.RefusalReason) *pb.HomeMessage {
	return &pb.HomeMessage{Refusal: &pb.ReportRefusal{Reason: reason, Boot: at.Boot, Seq: at.Seq}}
}

func news(changes ...*pb.EpochChange) *pb.HomeMessage {
	return &pb.HomeMessage{EpochNews: &pb.EpochNews{Changes: changes}}
}
