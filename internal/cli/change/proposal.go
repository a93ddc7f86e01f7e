package change

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const proposalFormat = 1

// ErrNotProposal reports bytes that are not a proposal at all.
var ErrNotProposal = errors.New("not a drafted change, or damaged")

// Proposal is a change with the plans before and after it: all that a signer needs, with no connection.
type Proposal struct {
	Change     *plan.Change
	Base, Next *plan.Plan
	// Cabling is what the change's effect is judged on. It may be nil.
	Cabling *Cabling
	// Withdrawal is an operator's withdrawal of the change, or nil.
	Withdrawal *pb.PlanWithdrawal
	// room is what Rehearse found, or nil.
	room *pb.PlanRoom
}

func newProposal(base *plan.Plan, c *plan.Change) (*Proposal, error) {
	next, err := base.After(c)
	if err != nil {
		return nil, err
	}
	return &Proposal{Change: c, Base: base, Next: next}, nil
}

// Bytes encodes the proposal as a file.
func (p *Proposal) Bytes() []byte {
	wire := &pb.PlanProposal{Format: proposalFormat, Change: p.Change.Bytes(), Cabling: p.Cabling.encode(), Withdrawal: p.Withdrawal, Room: p.room}
	for key, value := range p.Base.Records() {
		wire.Records = append(wire.Records, &pb.PlanRecord{Key: key, Value: value})
	}
	b, _ := wire.MarshalVT() // It never fails.
	return b
}

// ParseProposal decodes an operators' change. It checks that the plan in the file is the one that
// the change commits to, and that the signatures so far are good. The result refers to raw.
func ParseProposal(raw []byte) (*Proposal, error) {
	var wire pb.PlanProposal
	if err := wire.UnmarshalVTUnsafe(raw); err != nil || len(wire.Change) == 0 {
		return nil, ErrNotProposal
	}
	if wire.Format != proposalFormat {
		return nil, fmt.Errorf("the change has format %d; this release reads format %d", wire.Format, proposalFormat)
	}
	c, err := plan.ParseChange(wire.Change)
	if err != nil {
		return nil, err
	}
	base, err := plan.FromRecords(func(yield func(key, value []byte) bool) {
		for _, r := range wire.Records {
			if !yield(r.Key, r.Value) {
				return
			}
		}
	})
	if err != nil {
		return nil, err
	}
	if c.OnCall || c.Content != base.Content() {
		return nil, errors.New("the copy of the plan in this file is not the one that the change was drafted from")
	}
	if err := cmp.Or(c.VerifySoFar(base), base.CheckChange(c)); err != nil {
		return nil, err
	}
	p, err := newProposal(base, c)
	if err != nil {
		return nil, err
	}
	p.Cabling, p.room = parseCabling(wire.Cabling), wire.Room
	if wire.Withdrawal != nil {
		if err := p.setWithdrawal(wire.Withdrawal); err != nil {
			return nil, fmt.Errorf("the withdrawal in this file is void: %w", err)
		}
	}
	return p, nil
}

// Expiring returns the unsigned change p, made to expire at a time.
func (p *Proposal) Expiring(at time.Time) (*Proposal, error) {
	c, err := p.Change.Expiring(at)
	if err != nil {
		return nil, err
	}
	return newProposal(p.Base, c)
}

// Sign adds an operator's signature.
func (p *Proposal) Sign(key keys.Private[keys.Operator]) error {
	if err := cmp.Or(p.Base.CheckOperator(key.Public()), p.CheckUnwithdrawn()); err != nil {
		return err
	}
	p.Change.Sign(key)
	return nil
}

// Merge adds the signatures and the withdrawal on another copy of the same change.
func (p *Proposal) Merge(other *Proposal) error {
	if other.Change.Digest() != p.Change.Digest() {
		return errors.New("it is a different change")
	}
	for _, sig := range other.Change.Signatures {
		p.Change.Add(sig)
	}
	p.Withdrawal = cmp.Or(p.Withdrawal, other.Withdrawal)
	return nil
}
