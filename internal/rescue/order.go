package rescue

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const orderFormat = 1

// Order is a recovery, with the signatures that it has so far.
type Order struct {
	// Lineage ends with the epoch that the order fences off, and Roster is the next one's.
	Lineage *cert.Lineage
	Roster  *cert.Roster
	Change  *pb.EpochChange
	// Seals are the survivors' tokens, by member.
	Seals map[uint32]string
	// Promises, Consents and Renunciations are those that this copy has gathered.
	Promises, Consents, Renunciations Words
	// Overtaking may show that the old cluster has gone on. It is unverified too.
	Overtaking *pb.Testimony
	// Withdrawal is nil unless a signer has withdrawn the order.
	Withdrawal *pb.OperatorSignature
	// Desk is the reader's key of the drafter, if any. Pass is a signer's word for it; see CheckPass.
	Desk, Pass []byte
	// Lost are the changes of the plan that the drafter says it loses.
	Lost []*plan.Change
}

// Draft returns an unsigned order to carry on from the salvage with another
// roster, and the view that the new epoch starts with. An accepted loss covers nothing that is dated after until.
func (s *Salvage) Draft(roster *pb.Roster, acceptLoss bool, until time.Time) (*Order, snapshot.Snapshot, error) {
	if len(s.Doubts) > 0 && !acceptLoss {
		return nil, snapshot.Snapshot{}, fmt.Errorf("%w: %s", ErrLoss, strings.Join(s.Doubts, "; "))
	}
	roster.RecoveredFrom, roster.Terms = s.last, &pb.RecoveryTerms{Survivors: s.sealed, Liars: uint32(min(s.Liars, s.Lineage.Roster().F()))}
	if err := s.Lineage.Order(roster, s.View.Version(), cmp.Or(s.Now, until), s.Rivals...); err != nil {
		return nil, snapshot.Snapshot{}, err
	}
	if !s.ApplyBy.IsZero() {
		roster.Terms.ApplyBy = s.ApplyBy.UnixMicro()
	}
	if acceptLoss {
		if dated := time.UnixMicro(max(s.View.Time(), s.lostAt)); until.Before(dated) {
			return nil, snapshot.Snapshot{}, fmt.Errorf("the newest version is dated %s, so this machine's clock is behind or the controllers' were ahead; "+
				"set this one, or pass --loss-until with what theirs show now", dated.UTC().Format(time.RFC3339))
		}
		roster.Terms.LossUntil, roster.Terms.Revoked = until.UnixMicro(), s.View.Plan().EndedBy(s.Lost, s.Lineage)
	}
	raw, err := roster.MarshalVT()
	if err != nil {
		return nil, snapshot.Snapshot{}, err
	}
	v, err := s.View.Recover(raw)
	if err != nil {
		return nil, snapshot.Snapshot{}, err
	}
	if err := s.checkVoters(v.Plan().Roster()); err != nil {
		return nil, snapshot.Snapshot{}, err
	}
	root := v.Root()
	order := &Order{Lineage: s.Lineage, Roster: v.Plan().Roster(), Change: &pb.EpochChange{
		Roster: raw, Proof: &pb.EpochChange_Recovery{Recovery: &pb.Recovery{Version: v.Version(), Root: root[:], Time: v.Time()}},
	}, Seals: map[uint32]string{}, Promises: Words{}, Consents: Words{}, Renunciations: Words{}, Lost: s.Lost}
	for id, token := range s.Survivors {
		order.Seals[uint32(id)] = token
	}
	return order, s.start(v), nil
}

// start returns the state of an epoch that starts with a recovered view.
func (s *Salvage) start(v *view.View) snapshot.Snapshot {
	head := durable.Head{View: v, Header: cert.Anchor(v.Plan().Roster().Epoch, v.Version(), v.Time(), v.Root())}
	return snapshot.Snapshot{State: durable.State{Head: head, Lineage: s.Lineage}}
}

// checkVoters refuses a roster that would have no quorum either.
func (s *Salvage) checkVoters(next *cert.Roster) error {
	if slices.ContainsFunc(s.sealed, func(was *pb.Survivor) bool { return was.Running && next.Member(ident.Member(was.Member)) == nil }) {
		return errors.New("an order cannot remove a running controller on whose evidence it rests")
	}
	var absent []string
	for _, m := range next.Members {
		if s.Lineage.Roster().Member(m.ID) != nil && s.Survivors[m.ID] == "" {
			absent = append(absent, m.Name)
		}
	}
	if voters := next.N() - len(absent); voters < next.Quorum() {
		return fmt.Errorf("only %d of the %d controllers could vote, and it takes %d; seal, remove or replace those that are not sealed or have no memory: %s",
			voters, next.N(), next.Quorum(), strings.Join(absent, ", "))
	}
	return nil
}

// ParseOrder decodes what Order.Bytes encoded.
func ParseOrder(raw []byte) (*Order, error) {
	var wire pb.RecoveryOrder
	err := wire.UnmarshalVT(raw)
	if err == nil && wire.Format > orderFormat {
		return nil, fmt.Errorf("the order has format %d; this release reads format %d", wire.Format, orderFormat)
	}
	if err != nil || wire.Format != orderFormat || len(wire.Change.GetRecovery().GetRoot()) != len(ident.Hash{}) {
		return nil, errors.New("not a recovery order, or damaged")
	}
	o := &Order{Change: wire.Change, Seals: wire.Seals, Withdrawal: wire.Withdrawal, Overtaking: wire.Overtaking, Desk: wire.Desk, Pass: wire.Pass}
	o.Promises, o.Consents, o.Renunciations = wordsOf(wire.Promises), wordsOf(wire.Consents), wordsOf(wire.Renunciations)
	for _, body := range wire.LostChanges {
		lost, err := plan.ParseChange(body)
		if err != nil {
			return nil, err
		}
		o.Lost = append(o.Lost, lost)
	}
	if o.Lineage, err = cert.ParseLineage(wire.Trust); err != nil {
		return nil, err
	}
	if o.Roster, err = cert.ParseRoster(o.Lineage.Cluster(), o.Change.Roster); err != nil {
		return nil, err
	}
	// Operators are shown the controllers, and must not be slipped anything else.
	if old := o.Lineage.Roster(); o.Roster.Threshold != old.Threshold || !slices.Equal(o.Roster.Operators, old.Operators) {
		return nil, errors.New("a recovery order may not change the operators")
	}
	if o.Roster.LastRecovery != o.Roster.Epoch || o.Roster.Terms.GetFollows() == nil {
		return nil, errors.New("the order is of an earlier release; draft it again with this one")
	}
	if o.Lossless() && len(o.Roster.Terms.Revoked) > 0 {
		return nil, errors.New("an order that loses nothing may not revoke a key")
	}
	// What they are shown rests on the order's own trust file. If that is false, nobody follows the order.
	if founders := o.Lineage.Founders(); !slices.Equal(o.Roster.Terms.Founders, founders[:]) {
		return nil, errors.New("the order does not name the trust file that it carries")
	}
	return o, nil
}

// Bytes encodes the order.
func (o *Order) Bytes() []byte {
	wire := &pb.RecoveryOrder{Format: orderFormat, Trust: o.Lineage.Bytes(), Change: o.Change, Seals: o.Seals, Withdrawal: o.Withdrawal, Overtaking: o.Overtaking, Desk: o.Desk, Pass: o.Pass}
	wire.Promises, wire.Consents, wire.Renunciations = o.Promises, o.Consents, o.Renunciations
	for _, lost := range o.Lost {
		wire.LostChanges = append(wire.LostChanges, lost.Bytes())
	}
	b, _ := wire.MarshalVT() // It never fails.
	return b
}

// Lossless reports whether the signers agree to lose nothing.
func (o *Order) Lossless() bool { return o.Roster.Terms != nil && o.Roster.Terms.LossUntil == 0 }

// Digest returns what the operators sign.
func (o *Order) Digest() ident.Hash {
	return cert.RecoveryDigest(o.Roster.Hash, o.Change.GetRecovery())
}

// Signed returns the lineage after the order, with the words that it has so far, or an error if too few have signed it.
func (o *Order) Signed() (*cert.Lineage, error) {
	signed, err := o.Lineage.Follow(o.Change)
	if err != nil {
		return nil, err
	}
	return signed.Decide(o.decision()), nil
}

// after returns a party's own lineage with the signed order.
func (o *Order) after(own *cert.Lineage) (*cert.Lineage, error) {
	signed, err := o.Signed()
	if err != nil {
		return nil, err
	}
	joined, err := extend(own, signed)
	if err = cmp.Or(err, o.checkAhead(own)); err != nil {
		return nil, fmt.Errorf("the order does not follow from this folder, which another recovery or change of controllers may have moved on: %w", err)
	}
	return joined.Decide(o.decision()), nil
}

// CheckMajority objects to a signed order with too few signers, which a low threshold allows. They must share a key with the
// signers of any other order, and with those of any change of controllers. That key's list then stops a second start of the epoch.
func (o *Order) CheckMajority() error {
	roster, signers := o.Lineage.Roster(), map[string]bool{}
	for _, s := range o.Change.GetRecovery().GetSignatures() {
		signers[string(s.GetKey())] = true
	}
	all := len(roster.Operators)
	if enough := max(all/2, all-roster.Threshold) + 1; len(signers) < enough {
		return fmt.Errorf("signed by %d of the %d operators, so the others could sign a rival order or change of controllers unseen, and split the cluster; it takes %d", len(signers), all, enough)
	}
	return nil
}

// Sign adds an operator's signature.
func (o *Order) Sign(key keys.Private[keys.Operator]) error {
	if !slices.Contains(o.Lineage.Roster().Operators, key.Public()) {
		return fmt.Errorf("%s is not one of the cluster's operators", key.Public())
	}
	recovery := o.Change.GetRecovery()
	signed := plan.Signed{Signatures: recovery.Signatures}
	signed.Add(&pb.OperatorSignature{Key: key.Public().Bytes(), Signature: key.Sign(keys.Recovery, o.Lineage.Cluster(), o.Digest())})
	recovery.Signatures = signed.Signatures
	return nil
}
