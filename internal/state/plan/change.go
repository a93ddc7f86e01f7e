package plan

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// MaxEdit bounds an encoded edit, so that it fits in a log entry whoever signs it.
const MaxEdit = evidence.MaxEntrySize - cert.MaxOperators*signatureSize - 1024

// ErrSpent reports a change that has been applied, or that another has overtaken. It can never
// apply again.
var ErrSpent = errors.New("the plan has changed since this change was drafted")

// Change is a change of the plan, signed or not. Its Bytes are the body of a log entry.
type Change struct {
	*Signed
	Cluster ident.Cluster
	// OnCall says that one on-call key signs it, and not the operators, or that it holds only a withdrawal.
	OnCall  bool
	Follows Revision
	// Content is that of the plan which the operators were shown. It is zero in an on-call change.
	Content ident.Hash
	Note    string
	// Ends lists the drains that the operators agree to end early. See Admit.
	Ends []Drain
	// Expires is the last block time at which it may commit, or 0.
	Expires int64

	wire *pb.PlanChange
}

// NewChange returns an unsigned change for the operators to sign, if the edit applies to p.
// It may end the given drains of p early.
func (p *Plan) NewChange(edit *pb.PlanEdit, note string, ends ...Drain) (*Change, error) {
	content := p.Content()
	wire := &pb.PlanChange{Note: note, Content: content[:]}
	for _, d := range ends {
		wire.Ends = append(wire.Ends, d.Wire())
	}
	if p.removesKey(edit) {
		edit = proto.CloneOf(edit)
		edit.ForGood = true
	}
	return p.newChange(edit, wire)
}

// NewOnCallChange is NewChange for an edit that only drains and undrains, which one on-call key signs.
func (p *Plan) NewOnCallChange(edit *pb.PlanEdit, note string) (*Change, error) {
	return p.newChange(edit, &pb.PlanChange{Note: note, OnCall: true})
}

func (p *Plan) newChange(edit *pb.PlanEdit, wire *pb.PlanChange) (*Change, error) {
	if size := edit.SizeVT() + (&pb.PlanChange{Ends: wire.Ends}).SizeVT(); size > MaxEdit {
		return nil, fmt.Errorf("the change takes %d bytes, and the limit is %d; make it in several steps", size, MaxEdit)
	}
	wire.Cluster, wire.Follows, wire.Edit = p.head.Cluster[:], p.head.Tip(wire.OnCall).wire(), encode(edit)
	c, err := ParseChange((&Signed{Body: encode(wire)}).Bytes())
	if err != nil {
		return nil, err
	}
	if err := p.CheckChange(c); err != nil {
		return nil, err
	}
	return c, nil
}

// CheckChange checks that a change applies to p, and is of a form that the cluster takes. Signers rely on it.
func (p *Plan) CheckChange(c *Change) error {
	next, err := p.After(c)
	if err != nil {
		return err
	}
	return p.checkForm(c, next)
}

// ParseChange decodes a change, all but its edit. The result refers to body.
func ParseChange(body []byte) (*Change, error) {
	if len(body) >= evidence.MaxEntrySize {
		return nil, fmt.Errorf("a change has fewer than %d bytes, not %d", evidence.MaxEntrySize, len(body))
	}
	signed, err := ParseSigned(body)
	if err != nil {
		return nil, err
	}
	var wire pb.PlanChange
	wireErr := wire.UnmarshalVTUnsafe(signed.Body)
	cluster, clusterErr := ident.HashOf(wire.Cluster)
	follows, followsErr := parseRevision(wire.Follows)
	if cmp.Or(wireErr, clusterErr, followsErr) != nil {
		return nil, errors.New("not a change of the plan, or damaged")
	}
	if err := checkNote(wire.Note); err != nil {
		return nil, err
	}
	c := &Change{Signed: signed, Cluster: ident.Cluster(cluster), OnCall: wire.OnCall, Follows: follows, Note: wire.Note, Expires: wire.Expires, wire: &wire}
	copy(c.Content[:], wire.Content)
	for _, d := range wire.Ends {
		c.Ends = append(c.Ends, ParseDrain(d))
	}
	return c, nil
}

// Sign adds an operator's signature.
func (c *Change) Sign(key keys.Private[keys.Operator]) {
	sign(c.Signed, key, keys.PlanChange, c.Cluster)
}

// SignOnCall adds an on-call signature.
func (c *Change) SignOnCall(key keys.Private[keys.OnCall]) {
	sign(c.Signed, key, keys.Drain, c.Cluster)
}

// VerifySoFar checks the signatures of base's operators that there are, even if more are needed.
func (c *Change) VerifySoFar(base *Plan) error { return c.verifySoFar(*base.Roster(), keys.PlanChange) }

// Entry returns the change as a log entry.
func (c *Change) Entry() []byte { return evidence.Wrap(evidence.KindChange, c.Bytes()) }

// ScreenChange is the cheap part of VerifyChange: the change's form, and that it follows p. The
// error is ErrSpent if it follows an earlier plan.
func (p *Plan) ScreenChange(body []byte) error {
	c, err := ParseChange(body)
	if err != nil {
		return err
	}
	return p.screen(c)
}

func (p *Plan) screen(c *Change) error {
	switch tip := p.head.Tip(c.OnCall); {
	case c.Cluster != p.Cluster():
		return errors.New("the change is for another cluster")
	case c.Follows.Serial < tip.Serial:
		return ErrSpent
	case c.Follows != tip:
		return errors.New("the change follows a plan other than the present one")
	}
	return nil
}

// VerifyChange checks a change's form, predecessor and signatures, and that it applies. What depends on
// the time is left to Admit.
func (p *Plan) VerifyChange(body []byte) error {
	c, err := ParseChange(body)
	if err != nil {
		return err
	}
	if err := p.screen(c); err != nil {
		return err
	}
	if len(body) > len(c.Bytes()) {
		return errors.New("the change is padded with bytes that nobody signed")
	}
	if err := cmp.Or(p.verifySigners(c), p.verifySubmission(c)); err != nil {
		return err
	}
	if !c.OnCall && c.Content != p.Content() {
		return errors.New("the operators were shown a false copy of the plan when they signed this change")
	}
	return p.prepare(c)
}

// prepare does beforehand all that applying a change asks of the plan. Reports wait while its block is made,
// but not while it is verified. A second caller waits for the first, and does not repeat the work.
func (p *Plan) prepare(c *Change) error {
	p.preparing.Lock()
	defer p.preparing.Unlock()
	next, err := p.After(c)
	if err != nil || p.prepared(next) != nil {
		return err
	}
	if err := p.checkForm(c, next); err != nil {
		return err
	}
	var records [][2][]byte
	for key, value := range Diff(p, next) {
		records = append(records, [2][]byte{key, value})
	}
	p.applied.Store(&successor{c.Digest(), next.parts, records})
	return nil
}

// prepared returns the records that turn p into next, if prepare has made them.
func (p *Plan) prepared(next *Plan) [][2][]byte {
	if known := p.applied.Load(); known != nil && known.parts.head.Latest == next.head.Latest {
		return known.records
	}
	return nil
}

func (p *Plan) verifySigners(c *Change) error {
	if !c.OnCall {
		return p.Roster().VerifyOperators(keys.PlanChange, c.Digest(), c.Signatures)
	}
	if len(c.Signatures) == 0 {
		return p.verifyWithdrawal(c)
	}
	if len(c.Signatures) != 1 {
		return fmt.Errorf("an on-call change has one signature, not %d", len(c.Signatures))
	}
	key, err := keys.NewPublic[keys.OnCall](c.Signatures[0].Key)
	if err != nil || p.roleOf(key.Array()) != OnCall {
		return errors.New("signed by a key that the plan does not list as on call")
	}
	if !key.Verify(keys.Drain, c.Cluster, c.Digest(), c.Signatures[0].Signature) {
		return fmt.Errorf("the signature of %s is wrong", key)
	}
	if edit, err := c.Edit(); err == nil && edit.Withdrawal != nil {
		return errors.New("an on-call key cannot withdraw a change")
	}
	return nil
}

// Apply returns the plan after a change, with no check of its signatures. It replays stored blocks, so a
// new rule belongs in VerifyChange or Admit, or else in a new version of the rules.
func (p *Plan) Apply(body []byte) (*Plan, error) {
	c, err := ParseChange(body)
	if err != nil {
		return nil, err
	}
	return p.After(c)
}

// successor holds parts and not a Plan, so that holding an old plan does not hold every later one.
type successor struct {
	change ident.Hash
	parts  parts
	// records are those of Diff, or nil.
	records [][2][]byte
}

// After is Apply for a parsed change.
func (p *Plan) After(c *Change) (*Plan, error) {
	if err := p.screen(c); err != nil {
		return nil, err
	}
	digest := c.Digest()
	if known := p.applied.Load(); known != nil && known.change == digest {
		return &Plan{parts: known.parts}, nil
	}
	edit, err := c.Edit()
	if err != nil {
		return nil, err
	}
	if len(edit.Pardons) > 0 {
		return nil, errors.New("a pardon gives the controller a new key; draft the change again with this release's cairnctl")
	}
	edit.Renumber = true
	next, err := p.edited(c, edit)
	if err == nil {
		p.applied.Store(&successor{change: digest, parts: next.parts})
	}
	return next, err
}

func (p *Plan) edited(c *Change, edit *pb.PlanEdit) (*Plan, error) {
	next := p.follow(c.Digest(), c.OnCall)
	if err := next.edit(edit); err != nil {
		return nil, err
	}
	if !next.sameLayout(p) {
		next.layout = new(layout)
	}
	return next, nil
}

// Edit decodes what the change does, and checks its form.
func (c *Change) Edit() (*pb.PlanEdit, error) {
	edit := new(pb.PlanEdit)
	if err := edit.UnmarshalVT(c.wire.Edit); err != nil {
		return nil, about("malformed change", err)
	}
	if len(edit.ProtoReflect().GetUnknown()) > 0 {
		return nil, errUnknownParts
	}
	if edit.Withdrawal != nil {
		if !c.OnCall || (&pb.PlanEdit{Withdrawal: edit.Withdrawal}).SizeVT() != edit.SizeVT() {
			return nil, errors.New("a withdrawal must come by itself")
		}
	} else if drains := (&pb.PlanEdit{Drains: edit.Drains, Undrain: edit.Undrain}); c.OnCall && drains.SizeVT() != edit.SizeVT() {
		return nil, errors.New("an on-call key may only drain and undrain")
	}
	if edit.Rules != 0 && (&pb.PlanEdit{Rules: edit.Rules}).SizeVT() != edit.SizeVT() {
		return nil, errors.New("a change of the rules must come by itself")
	}
	for _, s := range edit.Switches {
		if _, err := keys.NewPublic[keys.Switch](s.Key); len(s.Key) > 0 && err != nil {
			return nil, fmt.Errorf("switch %.80q: %w", s.Name, err)
		}
	}
	return edit, nil
}

// follow returns a copy of p that has moved on by the change with that digest, ready to be edited.
func (p *Plan) follow(digest ident.Hash, onCall bool) *Plan {
	next, latest := &Plan{parts: p.parts}, p.head.Latest
	next.head.Latest = Revision{latest.Serial + 1, ident.Sum(slices.Concat(latest.Hash[:], digest[:]))}
	if !onCall {
		// It owes nothing to drains, so that operators can sign a run of changes ahead of time.
		next.head.Base = Revision{p.head.Base.Serial + 1, digest}
	}
	return next
}

// edit changes a plan that nobody else holds yet.
func (p *Plan) edit(edit *pb.PlanEdit) error {
	if edit.Promise != nil {
		if err := p.head.setPromise(edit.Promise); err != nil {
			return err
		}
	}
	for _, step := range []func(*pb.PlanEdit) error{
		p.editRoster, p.editSwitches, p.editWiring, p.editPolicies, p.editServices, p.editAccess, p.editDrains, p.editWithdrawals, p.editGrants, p.editRules,
	} {
		if err := step(edit); err != nil {
			return err
		}
	}
	return p.head.checkSize()
}
