package evidence

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/signed/sha16"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Limits of a report.
const (
	MaxObservations = 512
	// MaxLinkUps bounds the countersignatures in one report.
	MaxLinkUps  = 64
	MaxPortName = 64
	MaxCost     = 1<<24 - 1
	NonceSize   = 16
	// Window is how many reports a switch may have signed and not yet had certified.
	Window = 32
)

// PlanCost stands in a link statement for whatever cost the plan gives the link, at each version.
const PlanCost = 0

// Position is a place in a switch's stream. The zero Position comes before the first boot.
type Position struct{ Boot, Seq uint64 }

// Compare orders positions.
func (p Position) Compare(o Position) int {
	return cmp.Or(cmp.Compare(p.Boot, o.Boot), cmp.Compare(p.Seq, o.Seq))
}

// Follows reports whether a report at p may commit right after one at prev: it is the next of the
// same boot, or the first of the next boot.
func (p Position) Follows(prev Position) bool {
	if p.Seq == 0 {
		return p.Boot == prev.Boot+1
	}
	return p.Boot == prev.Boot && p.Seq == prev.Seq+1
}

// Chain returns a stream's running hash after the report with that digest. Each boot report starts
// again from the zero hash.
func Chain(prev, digest ident.Hash) ident.Hash {
	var both [2 * len(prev)]byte
	return ident.Sum(append(append(both[:0], prev[:]...), digest[:]...))
}

// ExtendChain has h replace a running hash by its Chain, by the end of the next Flush.
func ExtendChain(h *sha16.Hasher, running, digest *ident.Hash) {
	h.Add((*[len(running)]byte)(running), append(append(h.Buffer()[:0], running[:]...), digest[:]...))
}

// Report is a decoded report. Its flows have been checked, but stay encoded: decoded, they would take
// twenty times the room for as long as the report waits.
type Report struct {
	Switch     ident.Switch
	Generation uint32
	Position
	Nonce []byte
	// Statements holds the link-ups and port-downs among the observations, in their order.
	Statements []Statement
	// Links holds the link-ups alone.
	Links []Link
	// Surveyed says that it holds a pb.FlowsSurveyed.
	Surveyed bool
	// Acknowledged is the latest barrier that it answers, or 0.
	Acknowledged int64
	// Heartbeat says that the report ends with a pb.Heartbeat, which does not count among its observations.
	// Paced says that this is a paced_heartbeat. Only Rules1 heeds either.
	Heartbeat, Paced bool

	observations [][]byte
}

// Statement is an observation about a port.
type Statement struct {
	// Index is its place among the observations.
	Index int
	// Port and N are those of a port-down. Port is empty for a link-up.
	Port string
	N    uint64
}

// End is one end of a link-up.
type End struct {
	Switch, Generation uint32
	Port               string
	Boot, N            uint64
}

func endOf(e *pb.End) End { return End{e.Switch, e.Generation, e.Port, e.Boot, e.N} }

// Link is a decoded link-up.
type Link struct {
	// Own is the reporter's end, and Peer the end that countersigned.
	Own, Peer End
	// Cost is PlanCost if the link has none of its own.
	Cost uint32
	// Digest is the hash of the statement.
	Digest           ident.Hash
	Countersignature []byte
}

// CostText says in words what the link is to cost.
func (l *Link) CostText() string {
	if l.Cost == PlanCost {
		return "the plan's cost"
	}
	return fmt.Sprint("cost ", l.Cost)
}

func (r *Report) parse(body []byte, p *parser) error {
	wire := pb.ReportOutline{Observations: p.observations}
	defer func() { clear(p.observations[:min(len(wire.Observations), cap(p.observations))]) }()
	if err := wire.UnmarshalVTUnsafe(body); err != nil {
		return fmt.Errorf("malformed report: %w", err)
	}
	switch {
	case wire.Boot == 0:
		return errors.New("boots count from 1")
	case wire.Seq == 0 && (len(wire.Nonce) != NonceSize || len(wire.Observations) > 0):
		return fmt.Errorf("a boot report holds a nonce of %d bytes and nothing else", NonceSize)
	case wire.Seq > 0 && len(wire.Nonce) > 0:
		return errors.New("only a boot report holds a nonce")
	case len(wire.Observations) > MaxObservations:
		return fmt.Errorf("the report has %d observations; the limit is %d", len(wire.Observations), MaxObservations)
	}
	r.Switch, r.Generation, r.Position = ident.Switch(wire.Switch), wire.Generation, Position{wire.Boot, wire.Seq}
	r.Nonce, r.observations = wire.Nonce, append(r.observations, wire.Observations...)
	r.makeRoom(p.store)
	for i, raw := range r.observations {
		o, err := p.decode(raw)
		if err != nil {
			return fmt.Errorf("malformed report: %w", err)
		}
		if err := r.check(i, o, p); err != nil {
			return fmt.Errorf("observation %d: %w", i+1, err)
		}
	}
	if r.Heartbeat {
		r.observations = r.observations[:len(r.observations)-1]
	}
	return nil
}

// makeRoom sizes the lists by the first byte of each observation, which is nearly always its kind.
func (r *Report) makeRoom(store *Store) {
	var ups, downs int
	for _, raw := range r.observations {
		if len(raw) > 0 && raw[0] == linkUpTag {
			ups++
		} else if len(raw) > 0 && raw[0] == portDownTag {
			downs++
		}
	}
	if r.Statements = slices.Grow(r.Statements, ups+downs); ups > 0 {
		r.Links = store.takeLinks(min(ups, MaxLinkUps))
	}
}

func (r *Report) check(index int, o *pb.Observation, p *parser) error {
	switch o := o.Kind.(type) {
	case *pb.Observation_LinkUp:
		r.Statements = append(r.Statements, Statement{Index: index})
		return r.addLink(o.LinkUp, p)
	case *pb.Observation_PortDown:
		r.Statements = append(r.Statements, Statement{index, o.PortDown.GetPort(), o.PortDown.GetN()})
		return CheckPort(o.PortDown.GetPort())
	case *pb.Observation_FlowSet:
		return CheckFlow(o.FlowSet)
	case *pb.Observation_FlowDelete:
		return CheckFlow(o.FlowDelete)
	case *pb.Observation_FlowsClear:
		return nil
	case *pb.Observation_FlowsSurveyed:
		r.Surveyed = true
		return nil
	case *pb.Observation_Acknowledged:
		r.Acknowledged = max(r.Acknowledged, o.Acknowledged)
		return nil
	case *pb.Observation_Heartbeat, *pb.Observation_PacedHeartbeat:
		_, r.Paced = o.(*pb.Observation_PacedHeartbeat)
		if r.Heartbeat = index == len(r.observations)-1; !r.Heartbeat {
			return errors.New("a heartbeat must be the last observation")
		}
		return nil
	}
	return fmt.Errorf("%w of observation", ErrUnknownKind)
}

func (r *Report) addLink(up *pb.LinkUp, p *parser) error {
	s := p.emptyStatement()
	if len(r.Links) == MaxLinkUps {
		return fmt.Errorf("a report holds at most %d link-ups", MaxLinkUps)
	}
	if err := parseStatement(up.GetStatement(), s); err != nil {
		return err
	}
	if len(up.Countersignature) != keys.SignatureSize {
		return errors.New("the link-up has no countersignature")
	}
	own, peer := s.Low, s.High
	if ident.Switch(own.Switch) != r.Switch {
		own, peer = peer, own
	}
	if ident.Switch(own.Switch) != r.Switch {
		return errors.New("the reporter is not an end of the link")
	}
	if len(r.Links) == cap(r.Links) { // The links are about to move, and their digests with them.
		p.hasher.Flush()
	}
	r.Links = append(r.Links, Link{Own: endOf(own), Peer: endOf(peer), Cost: s.Cost, Countersignature: up.Countersignature})
	p.hash(&r.Links[len(r.Links)-1].Digest, up.Statement)
	return nil
}

// ParseStatement decodes a link statement and checks its form. The result refers to raw.
func ParseStatement(raw []byte) (*pb.LinkStatement, error) {
	s := new(pb.LinkStatement)
	if err := parseStatement(raw, s); err != nil {
		return nil, err
	}
	return s, nil
}

func parseStatement(raw []byte, s *pb.LinkStatement) error {
	if err := s.UnmarshalVTUnsafe(raw); err != nil {
		return fmt.Errorf("malformed link statement: %w", err)
	}
	if s.Low == nil || s.High == nil || s.Low.Switch >= s.High.Switch {
		return errors.New("a link statement names two switches, the lower first")
	}
	if s.Cost > MaxCost {
		return fmt.Errorf("a cost is at most %d, not %d", MaxCost, s.Cost)
	}
	return cmp.Or(CheckPort(s.Low.Port), CheckPort(s.High.Port))
}

// Countersign returns an end's signature of an encoded link statement.
func Countersign(cluster ident.Cluster, key keys.Private[keys.Switch], statement []byte) []byte {
	return key.Sign(keys.LinkStatement, cluster, ident.Sum(statement))
}
