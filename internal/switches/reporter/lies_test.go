package reporter_test

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// hedge is how long a report waits for the last of its standbys.
const hedge = 2 * standBy

func silence(*conn, *pb.HomeMessage) []*pb.HomeMessage { return nil }

// onRecords makes a lie of a replacement for each record.
func onRecords(replace func(c *conn, r *pb.SwitchRecord) *pb.HomeMessage) lie {
	return func(c *conn, honest *pb.HomeMessage) []*pb.HomeMessage {
		c.unpack(honest)
		for i, r := range honest.Records {
			honest.Records[i] = replace(c, proto.CloneOf(r)).Records[0]
		}
		return []*pb.HomeMessage{honest}
	}
}

type namedLie struct {
	name string
	lie
}

func (w *world) allLies() []namedLie {
	old := w.Ring.Latest()
	return []namedLie{
		{"silence", silence},
		{"old records", onRecords(func(c *conn, r *pb.SwitchRecord) *pb.HomeMessage { return record(old, c.node.id, r.Scope) })},
		{"bare receipts", onRecords(func(c *conn, _ *pb.SwitchRecord) *pb.HomeMessage { return record(w.Ring.Latest(), c.node.id, nil) })},
		{"wrong pages", onRecords(func(c *conn, r *pb.SwitchRecord) *pb.HomeMessage {
			if r.GetScope().GetFlows() == nil {
				return record(w.Ring.Latest(), c.node.id, r.Scope)
			}
			empty := &pb.RecordScope{Ports: r.Scope.Ports, Flows: &pb.FlowSpan{From: []byte{0xff}}}
			wrong := record(w.Ring.Latest(), c.node.id, empty)
			wrong.Records[0].Scope = r.Scope
			return wrong
		})},
		{"short pages", onRecords(func(c *conn, r *pb.SwitchRecord) *pb.HomeMessage {
			short := record(w.Ring.Latest(), c.node.id, r.Scope)
			if r.GetScope().GetFlows() != nil {
				r.Scope.Flows.Limit = 1
				_, short.Records[0].Proof = fact.Prove(w.View().Tree(), func(reader *fact.Reader) any {
					if reader.Stream(c.node.id); r.Scope.Ports != nil {
						reader.Statements(c.node.id, r.Scope.Ports.First, "", 1024)
					}
					return fact.FlowsOf(c.node.id, r.Scope.Flows.From, 1)(reader)
				})
			}
			return short
		})},
		{"false refusals", func(c *conn, _ *pb.HomeMessage) (all []*pb.HomeMessage) {
			for _, e := range c.node.signed[max(len(c.node.signed)-4, 0):] {
				all = append(all, refusal(e.Report.Position, pb.RefusalReason(1+w.random.IntN(3))))
			}
			return all
		}},
		// The view is the one that would come of all that the switch has signed. The votes are for another.
		{"forged receipts", onRecords(func(c *conn, r *pb.SwitchRecord) *pb.HomeMessage {
			v := w.Ring.Latest()
			editor := v.View.Edit()
			for _, e := range c.node.signed {
				_ = editor.Apply(e, v.Header.Time) // Most have committed already.
			}
			forged, header := editor.Finish(v.Header.Height+1, v.Header.Time), v.Header
			header.Height, header.Root = forged.Version(), forged.Root()
			certificate := &pb.Certificate{Kind: cert.Commit, Header: header.Bytes(), Votes: v.Proof.Certificate.Votes, Roster: v.Proof.Certificate.Roster}
			return record(&versions.Version{View: forged, Proof: &pb.VersionProof{Certificate: certificate}}, c.node.id, r.Scope)
		})},
	}
}

// TestTwoLyingHomesCostOneHedgeAndNeverMislead plays one story with honest homes and with liars.
func TestTwoLyingHomesCostOneHedgeAndNeverMislead(t *testing.T) {
	story := func(t *testing.T, which int) (times []time.Duration) {
		w := newWorld(t, 2, 1)
		n, told := w.nodes[0], 0
		n.fill(0, 2500, "east")
		w.start()
		if which >= 0 {
			lie := w.allLies()[which].lie
			for _, m := range n.homes[:2] {
				w.lies[m.ID] = func(c *conn, honest *pb.HomeMessage) []*pb.HomeMessage { told++; return lie(c, honest) }
			}
		}
		step := func(tag reporter.Tag) {
			times = append(times, w.timeTo(tag))
			w.settle()
			w.run(w.now.Truncate(time.Second).Add(time.Second).Sub(w.now))
		}
		step(n.setFlow(0, "west"))
		step(n.setFlow(1, "west"))
		step(w.fibres[0].tell(0, 20))
		n.stop()
		n.fill(0, 2, "east") // This is what the old record shows.
		delete(n.flows, flowKey(flow(2400, "")))
		n.start()
		tag := w.tag()
		n.do(func(m *reporter.Machine) { m.Reconcile(w.now, tag) })
		step(tag)
		low, _ := w.fibres[0].setCut(true)
		step(low)
		if which >= 0 && told == 0 || count(n.problems, reporter.ErrStolenKey) > 0 {
			t.Errorf("%d lies led to these problems: %v", told, n.problems)
		}
		return times
	}
	honest := story(t, -1)
	for i, l := range newWorld(t, 1, 1).allLies() {
		t.Run(l.name, func(t *testing.T) {
			for step, took := range story(t, i) {
				if took > honest[step]+hedge+toReceipt {
					t.Errorf("step %d took %v, and %v among honest homes", step, took, honest[step])
				}
			}
		})
	}
}

func FuzzLinkFrame(f *testing.F) {
	seeds := newWorld(f, 2, 1)
	seeds.keepAlive = time.Second
	for _, frame := range seeds.start().nodes[1].frames {
		f.Add(frame)
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		w := newWorld(t, 2, 1)
		w.keepAlive = time.Second
		w.start().fibres[0].tell(0, 20)
		w.nodes[0].do(func(m *reporter.Machine) { m.Deliver(w.now, "east", frame) })
		w.run(time.Second)
		w.settle()
	})
}

func FuzzHomeMessage(f *testing.F) {
	seeds := started(f, 2, 1)
	whole := &pb.RecordScope{Ports: &pb.PortSpan{}, Flows: &pb.FlowSpan{}, Enrolments: []uint32{0, 1}, Standings: true, Floors: true}
	f.Add(must.Get(record(seeds.Ring.Latest(), 0, whole).MarshalVT()))
	f.Add(must.Get(refusal(evidence.Position{Boot: 1, Seq: 2}, pb.RefusalReason_REFUSAL_REASON_STALE).MarshalVT()))
	f.Add(must.Get(news(&pb.EpochChange{Roster: seeds.Plan.Roster().Raw}).MarshalVT()))
	f.Fuzz(func(t *testing.T, data []byte) {
		message := new(pb.HomeMessage)
		if message.UnmarshalVTUnsafe(slices.Clone(data)) != nil {
			return
		}
		w := started(t, 2, 1)
		n := w.nodes[0]
		tag := n.setFlow(1, "east")
		n.do(func(m *reporter.Machine) { _ = m.Receive(w.now, n.homes[0].ID, message) })
		if !w.certified[tag].IsZero() || w.timeTo(tag) > toReceipt {
			t.Fatal("one home's message changed when a report counts as saved")
		}
		w.settle()
	})
}
