package view

import (
	"encoding/binary"
	"slices"
	"strconv"

	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// transaction applies the operations of one write, all or none.
type transaction struct {
	*Editor
	grant  *plan.Grant
	writer fact.Writer
	now    int64
	// undo has each record as it was before each change.
	undo []merkle.Entry
	// partners has, by name, those that the write's services had before each operation.
	partners map[string][]string
	// setAside has, by name, the rights of the services that the write has removed, and not put again.
	setAside map[string]bequest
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
	t.bequeath(func(yield func(plan.Service) bool) {
		for _, op := range operations {
			if s, is := t.Service(t.grant.ID, op.Put.GetName()); is && !yield(s) {
				return
			}
		}
	})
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
	if partner := old.DiverseFrom(); partner != "" && t.hasRules3() {
		t.partners[name] = append(t.partners[name], partner)
	}
	if op.Put == nil {
		t.withdraw(old)
		t.set(key, record, nil)
		t.setRightAside(old)
		return t.rebook(old.Bandwidth, 0)
	}

	s, refusal := t.plan.FromSpec(t.grant, op.Put)
	s.ID, s.Revision = old.ID, old.Revision
	switch g := t.grant; {
	case refusal != 0 || s == old && !old.Displaced():
		return refusal
	case record == nil && t.count(fact.ServiceKey(g.ID, "")) >= g.Quota.Services:
		return plan.TooManyServices
	// Another prefix takes another number too, as a tombstone of rules 3 knows of one first rule only.
	case old.Displaced() || !s.SameEnds(old) || s.Prefix != old.Prefix:
		owned := t.owned(s)
		t.withdraw(old)
		s.ID, refusal = t.admit(s, owned)
	}
	s.Revision = t.writer.Position
	if t.set(key, record, s.Record()); refusal != 0 {
		return refusal
	}
	t.keepRight(old, s)
	t.returnRight(s)
	return t.rebook(old.Bandwidth, s.Bandwidth)
}

// rebook changes one of the bandwidths in the application's sum. One that is over a lowered quota may still give some up.
func (t *transaction) rebook(was, is plan.Rate) plan.Refusal {
	if was == is {
		return 0
	}
	key, sum := fact.BandwidthKey(t.grant.ID), is-was
	old, record := t.record(key), []byte(nil)
	if old != nil {
		sum += plan.Rate(binary.BigEndian.Uint64(old))
	}
	if quota := t.grant.Quota.Bandwidth; is > was && (sum < is || quota != 0 && sum > quota) {
		return plan.TooMuchBandwidth
	}
	if sum != 0 {
		record = binary.BigEndian.AppendUint64(nil, uint64(sum))
	}
	t.set(key, old, record)
	return 0
}

// checkPair looks at a service, and at the partners that it had, once the whole write is applied.
func (t *transaction) checkPair(op *pb.Operation) plan.Refusal {
	name := op.Put.GetName() + op.Remove
	if op.Put.GetConstraints().GetDiverseFrom() != "" {
		s, _ := t.Service(t.grant.ID, name)
		if _, paired := t.Partner(s); !paired && s.Revision == t.writer.Position {
			return plan.Unpaired
		}
	}
	for _, former := range t.partners[name] {
		s, _ := t.Service(t.grant.ID, former)
		if _, paired := t.Partner(s); !paired && s.DiverseFrom() == name {
			t.detail = former
			return plan.Unpaired
		}
	}
	return 0
}

func (s *state) count(prefix []byte) int { return s.tree.Count(merkle.Prefix(prefix)) }

// admit gives a service its traffic, and returns its number.
func (t *transaction) admit(s plan.Service, owned []plan.Circuit) (uint32, plan.Refusal) {
	if refusal := t.findLineOverlap(s); refusal != 0 {
		return 0, refusal
	}
	first, most := t.tally(s, +1, +1)
	if most > t.grant.Quota.PerSwitch {
		return 0, plan.TooManyAtSwitch
	}
	if s.Line {
		return t.takeNumber(s.From)
	}
	if refusal := t.findConflict(s, first.Starts-1); refusal != 0 {
		return 0, refusal
	}
	if refusal := t.enterCircuits(s, owned); refusal != 0 {
		return 0, refusal
	}
	t.set(fact.ClaimKey(s.Claim()), nil, fact.ServiceKey(s.Owner, s.Name))
	t.setSpan(s, nil, mark)
	return t.takeNumber(s.From)
}

func (t *transaction) setSpan(s plan.Service, old, value []byte) {
	if s.In.Port != "" && t.hasRules3() {
		t.set(fact.SpanKey(s.Span(), s.Owner, s.Name), old, value)
	}
}

// keepsDisplaced reports whether a displaced service is still counted at its ends, so that no other owner can take its circuits.
func (s *state) keepsDisplaced() bool { return s.hasRules3() }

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
	if !s.Line {
		t.set(fact.ClaimKey(s.Claim()), fact.ServiceKey(s.Owner, s.Name), nil)
		t.setSpan(s, mark, nil)
	}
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
	if s.Line {
		claims = 0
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

// displace makes way for the services that the operators have added or changed since an earlier plan.
func (ed *Editor) displace(old *plan.Plan, time int64) {
	if old == ed.plan || ed.count(fact.ServicesPrefix()) == 0 {
		return
	}
	evict := func(s plan.Service) {
		if t := (&transaction{Editor: ed, now: time}); t.keepsDisplaced() {
			t.disclaim(s, 0)
		} else {
			t.withdraw(s)
		}
		(&transaction{Editor: ed}).keepRight(s, plan.Service{})
		s.ID = 0
		ed.store(fact.ServiceKey(s.Owner, s.Name), s.Record())
	}
	var overlaps bool
	for key := range plan.Diff(old, ed.plan) {
		name, isService := plan.ServiceOfKey(key)
		taker, planned := ed.plan.Service(name)
		if !isService || !planned {
			continue
		}
		if overlaps = overlaps || slices.ContainsFunc(taker.Circuits(), ed.isExcluded); taker.Line {
			continue
		}
		for holder := range claimsIn(&ed.tree).Overlapping(taker) {
			evict(must(plan.DecodeService(ed.record(holder))))
		}
	}
	if overlaps {
		for _, s := range ed.excluded() {
			evict(s)
		}
	}
}
