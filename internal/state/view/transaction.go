package view

import (
	"bytes"
	"slices"
	"strconv"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A search for conflicts may take freeSteps, which is enough unless the prefix covers many of the application's own services, or the
// service has no port where many have one. Longer ones share stepsPerSecond, so that a stolen key cannot make blocks slow.
const freeSteps, stepsPerSecond = 32, 1 << 15

// transaction applies the operations of one write, all or none.
type transaction struct {
	*Editor
	grant  *plan.Grant
	writer fact.Writer
	now    int64
	// undo has each record as it was before each change.
	undo []merkle.Entry
	// detail goes with a refusal.
	detail string
}

// set changes a record, whose value was old.
func (t *transaction) set(key, old, value []byte) {
	t.undo = append(t.undo, merkle.Entry{Key: key, Value: old})
	t.store(key, value)
}

func (t *transaction) run(operations []*pb.Operation) fact.Outcome {
	for _, pass := range [...]func(*pb.Operation) plan.Refusal{t.operate, t.checkPair} {
		for i, op := range operations {
			if refusal := pass(op); refusal != 0 {
				for _, was := range slices.Backward(t.undo) {
					t.store(was.Key, was.Value)
				}
				return fact.Outcome{Refusal: refusal, Operation: i, Detail: t.detail}
			}
		}
	}
	return fact.Outcome{}
}

func (t *transaction) operate(op *pb.Operation) plan.Refusal {
	name := op.Put.GetName() + op.Remove
	switch {
	case (op.Put == nil) == (op.Remove == ""):
		return plan.BadOperation
	case netfile.CheckName(name) != nil:
		return plan.BadName
	}
	key := fact.ServiceKey(t.grant.ID, name)
	record := t.record(key)
	old := must(plan.DecodeService(record))
	if op.IfRevision != nil && *op.IfRevision != old.Revision {
		t.detail = strconv.FormatUint(old.Revision, 10)
		return plan.WrongRevision
	}
	if op.Put == nil {
		t.withdraw(old)
		t.set(key, record, nil)
		return 0
	}

	s, refusal := t.plan.FromSpec(t.grant, op.Put)
	s.ID, s.Revision = old.ID, old.Revision
	switch g := t.grant; {
	case refusal != 0 || s == old && !old.Displaced():
		return refusal
	case record == nil && t.count(fact.ServiceKey(g.ID, "")) >= g.Quota.Services:
		return plan.TooManyServices
	// A tombstone knows of one first rule only, so another prefix takes another number too.
	case old.Displaced() || !s.SameEnds(old) || s.Prefix != old.Prefix:
		t.withdraw(old)
		s.ID, refusal = t.admit(s)
	}
	s.Revision = t.writer.Position
	t.set(key, record, s.Record())
	return refusal
}

// checkPair looks at a service once the whole write is applied.
func (t *transaction) checkPair(op *pb.Operation) plan.Refusal {
	if op.Put.GetConstraints().GetDiverseFrom() == "" {
		return 0
	}
	s, _ := t.Service(t.grant.ID, op.Put.Name)
	if _, paired := t.Partner(s); !paired && s.Revision == t.writer.Position {
		return plan.Unpaired
	}
	return 0
}

func (s *state) count(prefix []byte) int { return s.tree.Count(merkle.Prefix(prefix)) }

// admit gives a service its traffic, and returns its number.
func (t *transaction) admit(s plan.Service) (uint32, plan.Refusal) {
	first, most := t.tally(s, +1, +1)
	if most > t.grant.Quota.PerSwitch {
		return 0, plan.TooManyAtSwitch
	}
	if refusal := t.findConflict(s, first.Starts-1); refusal != 0 {
		return 0, refusal
	}
	// Otherwise a stolen key could send packets to any tenant in its scope, and draw off what the tenant sends to other prefixes.
	for _, c := range s.Circuits() {
		sw := t.plan.Switch(c.Switch)
		if _, owners := fact.CircuitKey(c, s.Owner); (t.count(owners) > 1 || t.plan.Uses(c)) && !t.grant.Shares(sw, c.Attachment) {
			t.detail = sw.Name + ":" + c.Port
			return 0, plan.CircuitTaken
		}
	}
	t.set(fact.ClaimKey(s.Claim()), nil, fact.ServiceKey(s.Owner, s.Name))
	return t.takeNumber()
}

// keepsDisplaced reports whether a displaced service is still counted at its ends, so that no other owner can take its circuits.
func (s *state) keepsDisplaced() bool { return s.rules >= evidence.Rules3 }

// tallyDisplaced counts those that were displaced under earlier rules.
func (ed *Editor) tallyDisplaced() {
	var displaced []plan.Service
	for _, record := range ed.tree.Scan(serviceRanges[1]) {
		if s := must(plan.DecodeService(record)); s.Displaced() {
			displaced = append(displaced, s)
		}
	}
	for _, s := range displaced {
		(&transaction{Editor: ed}).tally(s, +1, 0)
	}
}

// withdraw takes away what admit gave a service, if anything.
func (t *transaction) withdraw(s plan.Service) {
	if !s.Displaced() {
		t.disclaim(s, -1)
	} else if s.Name != "" && t.keepsDisplaced() {
		t.tally(s, -1, 0)
	}
}

// disclaim takes away a service's traffic and its number, and changes the count of its ends by so much.
func (t *transaction) disclaim(s plan.Service, ends int) {
	t.tally(s, ends, -1)
	t.set(fact.ClaimKey(s.Claim()), fact.ServiceKey(s.Owner, s.Name), nil)
	t.bury(s)
}

// tally counts a service at its ends, and its claim. It returns the tally of its first switch, and the greater count of ends.
func (t *transaction) tally(s plan.Service, delta, claims int) (first fact.Tally, most int) {
	add := func(key []byte, starts int) fact.Tally {
		record := t.record(key)
		was := fact.DecodeTally(record)
		is := fact.Tally{Ends: was.Ends + delta, Starts: was.Starts + starts}
		t.set(key, record, is.Record())
		return is
	}
	if first = add(fact.TallyKey(s.Owner, s.From), claims); s.To != s.From {
		most = add(fact.TallyKey(s.Owner, s.To), 0).Ends
	}
	for _, c := range s.Circuits() {
		key, _ := fact.CircuitKey(c, s.Owner)
		add(key, 0)
	}
	return first, max(most, first.Ends)
}

// findConflict looks for a service with the same claim, or another owner's that has any packet in common with s. Among
// one owner's, the most specific wins. The owner has so many others that start at that switch.
func (t *transaction) findConflict(s plan.Service, own int) plan.Refusal {
	steps := 0
	step := func() bool {
		if steps++; steps > freeSteps {
			t.writer.Searched++
		}
		return steps <= freeSteps || t.writer.Searched <= stepsPerSecond
	}
	for rival := range metered(t.plan.Claims(s.From), step).Overlapping(s) {
		t.detail = rival.Name
		return plan.TrafficTaken
	}
	atSwitch := merkle.Prefix(fact.ClaimKey(plan.ClaimsAt(s.From)))
	near := t.tree.Near(atSwitch)
	rival, _ := near.Get(fact.ClaimKey(s.Claim()))
	if rival == nil && near.Count(atSwitch) > own {
		owner := fact.ServiceKey(s.Owner, "")
		for key := range metered(claimsIn(&near), step).Overlapping(s) {
			if !bytes.HasPrefix(key, owner) {
				rival = key
				break
			}
		}
	}
	if rival != nil {
		holder := must(plan.DecodeService(t.record(rival)))
		t.detail = t.plan.Grant(holder.Owner).Name + "/" + holder.Name
		return plan.TrafficTaken
	}
	if !step() {
		return plan.TooManyOverlaps
	}
	return 0
}

// metered finds nothing once step says no.
func metered[T any](seek plan.Claims[T], step func() bool) plan.Claims[T] {
	return func(from plan.Claim) (_ plan.Claim, none T) {
		if !step() {
			return nil, none
		}
		return seek(from)
	}
}

// claimsIn returns those of the applications' services, which it gives by their keys.
func claimsIn(tree *merkle.Tree) plan.Claims[[]byte] {
	area := fact.ClaimKey(nil)
	return func(from plan.Claim) (plan.Claim, []byte) {
		if key, holder := tree.Seek(fact.ClaimKey(from)); bytes.HasPrefix(key, area) {
			return key[len(area):], holder
		}
		return nil, nil
	}
}

// displace makes way for the services that the operators have added or changed since an earlier plan.
func (ed *Editor) displace(old *plan.Plan, time int64) {
	if old == ed.plan || ed.count(fact.ClaimKey(nil)) == 0 {
		return
	}
	for key := range plan.Diff(old, ed.plan) {
		name, isService := plan.ServiceOfKey(key)
		taker, planned := ed.plan.Service(name)
		if !isService || !planned {
			continue
		}
		for holder := range claimsIn(&ed.tree).Overlapping(taker) {
			s := must(plan.DecodeService(ed.record(holder)))
			if t := (&transaction{Editor: ed, now: time}); t.keepsDisplaced() {
				t.disclaim(s, 0)
			} else {
				t.withdraw(s)
			}
			s.ID = 0
			ed.store(holder, s.Record())
		}
	}
}
