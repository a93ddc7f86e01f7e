package reporter_test

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/controller/poll"
	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A lie replaces a home's message with others. A lying home also drops every report.
type lie func(c *conn, honest *pb.HomeMessage) []*pb.HomeMessage

// conn is a home's side of a connection, written plainly.
type conn struct {
	node            *node
	home            ident.Member
	closed, refused bool
	deafToPolls     bool
	epoch           uint64
	plan            string
	awaited         []*evidence.Report
	holds           *pb.Holdings
	minds           ident.Member
	messages        int
	copies          int
	queries         int
	// waitedFor lists the homes that reports came after.
	waitedFor []ident.Member
}

func (c *conn) isRefused() bool { return c.refused }

func (c *conn) close() {
	w := c.node.world
	c.closed, w.conns = true, slices.DeleteFunc(slices.Clone(w.conns), func(o *conn) bool { return o == c })
	c.node.do(func(m *reporter.Machine) { m.Disconnected(w.now, c.home) })
}

func (c *conn) receive(message *pb.SwitchMessage) {
	w := c.node.world
	if c.messages++; message.Copy {
		c.copies++
	}
	if message.WaitedFor != 0 {
		c.waitedFor = append(c.waitedFor, ident.Member(message.WaitedFor))
	}
	switch kind := message.Kind.(type) {
	case *pb.SwitchMessage_Mind:
		c.minds = ident.Member(kind.Mind)
	case *pb.SwitchMessage_Relayed:
		c.relayed(kind.Relayed)
	case *pb.SwitchMessage_Contest:
		if e := must.Get(evidence.Parse(kind.Contest)); w.lies[c.home] == nil && poll.Contests(w.View(), c.node.id, e) {
			must.Pass(w, w.Submit(e.Raw))
		}
	case *pb.SwitchMessage_Holds:
		c.holds = kind.Holds
		c.proveWiring()
	case *pb.SwitchMessage_Hello:
		c.holds = kind.Hello.Holds
		c.epoch = kind.Hello.Epoch
		c.prove(&pb.RecordScope{Standings: true, Enrolments: []uint32{uint32(c.node.id)}})
	case *pb.SwitchMessage_Query:
		c.queries++
		if !kind.Query.Neighbours {
			c.prove(proto.CloneOf(kind.Query.Scope))
		} else if w.tellsNeighbours || w.fences {
			c.proveNeighbours()
		}
	case *pb.SwitchMessage_Report:
		r := must.Get(evidence.Parse(kind.Report)).Report
		c.awaited = append(c.awaited, r)
		switch {
		case r.Compare(w.View().Position(r.Switch)) <= 0:
			c.sendReceipt()
		case w.stale:
			c.refused = true
			c.send(refusal(r.Position, pb.RefusalReason_REFUSAL_REASON_STALE))
		case w.busy:
			c.send(refusal(r.Position, pb.RefusalReason_REFUSAL_REASON_BUSY))
		case w.lies[c.home] != nil, w.discard != nil && w.discard(r):
		default:
			if err := w.Submit(kind.Report); err != nil && !errors.Is(err, view.ErrNotEnrolled) {
				w.Fatalf("switch %d signed an invalid report: %v", r.Switch, err)
			}
		}
	}
}

func (c *conn) saySilent(peers ...ident.Member) {
	silent := new(pb.SilentPeers)
	for _, id := range peers {
		silent.Members = append(silent.Members, uint32(id))
	}
	c.send(&pb.HomeMessage{Kind: &pb.HomeMessage_Silent{Silent: silent}})
}

func (c *conn) committed() {
	w := c.node.world
	if c.refused {
		c.refused = false
		c.send(&pb.HomeMessage{Kind: &pb.HomeMessage_Resume{Resume: true}})
	}
	c.sendReceipt()
	if plan := fmt.Sprint(w.View().Plan().Hash(), len(slices.Collect(w.View().Convictions()))); plan != c.plan && c.epoch > 0 {
		c.plan = plan
		c.prove(&pb.RecordScope{Standings: true})
		c.proveWiring()
	}
}

func (c *conn) proveWiring() {
	for _, scope := range poll.Wiring(c.node.world.View().Plan(), c.node.id, c.holds) {
		c.prove(scope)
	}
}

// relayed answers a poll as a controller does.
func (c *conn) relayed(parcel *pb.RelayParcel) {
	w := c.node.world
	if w.polls++; w.desk == nil || c.deafToPolls || w.stale || w.lies[c.home] != nil {
		return
	}
	if answer := w.desk.Answer(w.now, c.node.id, parcel); answer != nil {
		c.send(&pb.HomeMessage{Kind: &pb.HomeMessage_Relayed{Relayed: answer}})
	}
}

func (c *conn) proveNeighbours() {
	c.prove(&pb.RecordScope{Enrolments: []uint32{uint32(c.node.id - 1), uint32(c.node.id + 1)}})
}

func (c *conn) sendReceipt() {
	scope, waiting := new(pb.RecordScope), len(c.awaited)
	c.awaited = slices.DeleteFunc(c.awaited, func(r *evidence.Report) bool {
		saved := r.Compare(c.node.world.View().Position(r.Switch)) <= 0
		for _, l := range r.Links {
			if saved {
				scope.Ports = receipt.Widen(scope.Ports, l.Own.Port)
			}
		}
		return saved
	})
	if len(c.awaited) < waiting {
		c.prove(scope)
	}
}

func (c *conn) prove(scope *pb.RecordScope) {
	ring := c.node.world.Ring
	if changes := ring.News(c.epoch); len(changes) > 0 {
		c.send(news(changes...))
	}
	c.epoch = ring.Lineage().Roster().Epoch
	c.send(record(ring.Latest(), c.node.id, scope))
}

func (c *conn) send(honest *pb.HomeMessage) {
	w, messages := c.node.world, []*pb.HomeMessage{honest}
	if lie := w.lies[c.home]; lie != nil {
		messages = lie(c, honest)
	}
	delay := hop
	if w.lies[c.home] != nil {
		delay /= 2 // Lies come first.
	}
	w.after(delay, func() {
		for _, message := range messages {
			var err error
			if !c.closed {
				c.node.do(func(m *reporter.Machine) { err = m.Receive(w.now, c.home, message) })
			}
			if err != nil && w.lies[c.home] == nil {
				w.Fatalf("switch %d rejects an honest home: %v", c.node.id, err)
			} else if err != nil {
				c.node.problems = append(c.node.problems, err)
				c.close()
				w.after(100*time.Millisecond, c.node.connect)
			}
		}
	})
}

func record(v *versions.Version, sw ident.Switch, scope *pb.RecordScope) *pb.HomeMessage {
	return &pb.HomeMessage{Kind: &pb.HomeMessage_Record{Record: &pb.SwitchRecord{
		Certificate: must.Get(v.Proof.Certificate.MarshalVT()), Switch: uint32(sw), Scope: scope, Proof: receipt.AppendProof(nil, v.View.Tree(), sw, scope),
	}}}
}

func refusal(at evidence.Position, reason pb.RefusalReason) *pb.HomeMessage {
	return &pb.HomeMessage{Kind: &pb.HomeMessage_Refusal{Refusal: &pb.ReportRefusal{Reason: reason, Boot: at.Boot, Seq: at.Seq}}}
}

func news(changes ...*pb.EpochChange) *pb.HomeMessage {
	return &pb.HomeMessage{Kind: &pb.HomeMessage_EpochNews{EpochNews: &pb.EpochNews{Changes: changes}}}
}
