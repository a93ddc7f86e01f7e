// Package receipt says what a home proves to a switch, once for both of them. A pb.SwitchRecord
// always proves the switch's stream, which makes it a receipt, and its scope may name more.
package receipt

import (
	"fmt"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/adjacency"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// SwitchProtocol is the application protocol of a stream.
const SwitchProtocol = "cairn-switch"

// Limits of the messages between a switch and a home.
const (
	// MaxSwitchMessage and MaxHomeMessage bound a frame in each direction.
	MaxSwitchMessage = MaxPoll + relayFraming
	MaxHomeMessage   = 1 << 20
	// MaxPoll and MaxAnswer bound what neighbours carry for a switch, over MaxRelayHops links at most. A poll has room for
	// the largest report and MaxPollQueries.
	MaxPoll        = evidence.MaxReportSize + 8<<10
	MaxAnswer      = MaxHomeMessage - relayFraming
	MaxRelayHops   = 128
	MaxPollQueries = 8
	relayFraming   = 1 << 10
	// RestingCredit is how many bytes of reports a switch at rest may sign.
	RestingCredit = 4 << 10
	// MaxEnrolments bounds the keys in one record.
	MaxEnrolments = 128

	portsPerPage = 1024
	flowsPerPage = 2048
	bytesPerPage = 128 << 10
	// maxProof leaves room in a message for the certificate and the scope.
	maxProof = MaxHomeMessage - 32<<10
)

// Facts is what a record proves. Only Stream is set unless the scope asks for more.
type Facts struct {
	Stream fact.Stream
	// Ports holds the switch's own statements. NextPort is the first in the span that did not fit.
	Ports    []fact.Port
	NextPort string
	Flows    fact.Page[*pb.Flow]
	Keys     []Key
	// Convicted is in rising order.
	Convicted []ident.Member
	// Rules are those that the plan names. They come with the standings.
	Rules evidence.Rules
	// Wires gives the planned links by port.
	Wires map[string]plan.Wire
	// Adjacencies gives their numbers.
	Adjacencies *adjacency.Table
}

// Key is a switch's current key.
type Key struct {
	Switch     ident.Switch
	Generation uint32
	Revoked    bool
	enrolment  *plan.Switch
}

// Public returns the key.
func (k Key) Public() keys.Public[keys.Switch] { return k.enrolment.Key(k.Generation).Public() }

// Covers reports whether Ports would hold the named port's statement, if there were one.
func (f *Facts) Covers(span *pb.PortSpan, name string) bool {
	return span.First <= name && (span.Last == "" || name <= span.Last) && (f.NextPort == "" || name < f.NextPort)
}

// Widen extends a span, which may be nil, to include a port.
func Widen(span *pb.PortSpan, name string) *pb.PortSpan {
	if span == nil {
		return &pb.PortSpan{First: name, Last: name}
	}
	span.First, span.Last = min(span.First, name), max(span.Last, name)
	return span
}

// CheckScope checks a scope against the limits.
func CheckScope(scope *pb.RecordScope) error {
	if n := len(scope.GetEnrolments()); n > MaxEnrolments {
		return fmt.Errorf("the scope names %d enrolments; the limit is %d", n, MaxEnrolments)
	}
	const maxFlowKey = 128
	ports := scope.GetPorts()
	if max(len(ports.GetFirst()), len(ports.GetLast())) > evidence.MaxPortName || len(scope.GetFlows().GetFrom()) > maxFlowKey {
		return fmt.Errorf("the scope names a port of over %d bytes, or a flow of over %d", evidence.MaxPortName, maxFlowKey)
	}
	return nil
}

// AppendProof appends the proof of a scope that has passed CheckScope. It first sets the size of the
// scope's page of flows, and drops the enrolments that would not fit in a message.
//
// It drops the ports and flows of a switch with no stream, which only a view before rules 4 has. Their absence would be proved
// by the page that lies before them, which may have the seed.
func AppendProof(dst []byte, tree merkle.Tree, sw ident.Switch, scope *pb.RecordScope) []byte {
	if scope.GetPorts() != nil || scope.GetFlows() != nil {
		if _, booted := tree.Get(fact.AppendStreamKey(nil, sw)); !booted {
			scope.Ports, scope.Flows = nil, nil
		}
	}
	if flows := scope.GetFlows(); flows != nil {
		keys := merkle.Prefix(fact.AppendFlowPrefix(nil, sw))
		keys.From = slices.Concat(keys.From, flows.From)
		var page pageSize
		for key, value := range tree.Scan(keys) {
			f, _ := fact.DecodeFlow(key, value) // The view wrote it.
			if page.add(f); page.full() {
				break
			}
		}
		flows.Limit = uint32(page.flows)
	}
	for {
		proof := fact.AppendProof(dst, tree, query(sw, scope))
		if len(proof)-len(dst) <= maxProof || len(scope.Enrolments) == 0 {
			return proof
		}
		scope.Enrolments = scope.Enrolments[:len(scope.Enrolments)/2]
	}
}

// Verify checks a record's proof against the root of its certificate.
func Verify(root ident.Hash, sw ident.Switch, scope *pb.RecordScope, proof []byte) (Facts, error) {
	if err := CheckScope(scope); err != nil {
		return Facts{}, err
	}
	facts, err := fact.Verify(root, proof, query(sw, scope))
	if err != nil || facts.Flows.Next == nil {
		return facts, err
	}
	// A home that answered first, with true pages of one flow each, would slow a survey at will.
	var page pageSize
	for _, f := range facts.Flows.Items {
		page.add(f)
	}
	if !page.full() {
		return Facts{}, fmt.Errorf("a page of flows is cut short at %d", page.flows)
	}
	return facts, nil
}

// pageSize measures a page of flows. Every page but the last is full.
type pageSize struct {
	flows, bytes int
	record       []byte
}

// add leaves out the flow's date, which a switch does not read.
func (p *pageSize) add(f *pb.Flow) {
	p.record = fact.AppendFlow(fact.AppendFlowKey(p.record[:0], 0, f), f)
	p.flows, p.bytes = p.flows+1, p.bytes+len(p.record)
}

func (p *pageSize) full() bool { return p.flows >= flowsPerPage || p.bytes >= bytesPerPage }

func query(sw ident.Switch, scope *pb.RecordScope) fact.Query[Facts] {
	return func(r *fact.Reader) (f Facts) {
		r.Final(func() {
			f.Stream = r.Stream(sw)
			if span := scope.GetPorts(); span != nil {
				f.Ports, f.NextPort = r.Statements(sw, span.First, span.Last, portsPerPage)
			}
			if span := scope.GetFlows(); span != nil {
				f.Flows = fact.FlowsOf(sw, span.From, int(span.Limit))(r)
			}
		})
		for _, id := range scope.GetEnrolments() {
			if s := r.Enrolment(ident.Switch(id)); s != nil {
				f.Keys = append(f.Keys, Key{ident.Switch(id), s.Generation, s.Revoked, s})
			}
		}
		if scope.GetStandings() {
			f.Convicted, f.Rules = standings(r)
		}
		if scope.GetFloors() {
			f.Wires = map[string]plan.Wire{}
			for _, w := range r.Wiring(sw) {
				f.Wires[w.Port] = w
			}
		}
		if scope.GetAdjacencies() {
			f.Adjacencies = new(fact.AdjacenciesOf(sw)(r))
		}
		return f
	}
}

func standings(r *fact.Reader) (convicted []ident.Member, _ evidence.Rules) {
	head := r.Head()
	if head == nil {
		return nil, 0
	}
	for _, m := range head.Roster.Members {
		if r.Standing(head, m.ID).Convicted {
			convicted = append(convicted, m.ID)
		}
	}
	return convicted, head.Rules()
}
