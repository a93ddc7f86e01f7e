package check

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// others plays the entries that are not reports: plan changes, proofs, rejoins, contests, writes and the move to new rules.
type others struct {
	*checker
	changes map[hash]bool
	// pardoned holds when the change that brought in each later member was saved. It may have a liar's name.
	pardoned map[uint32]int64
}

func newOthers(c *checker) *others {
	return &others{c, map[hash]bool{}, map[uint32]int64{}}
}

func (o *others) play(b *block, entry []byte) {
	var err error
	switch entry[0] {
	case changeEntry:
		o.count("plan changes", 1)
		err = o.playChange(b, entry[1:])
	case proofEntry:
		o.count("convictions", 1)
		err = o.playProof(b, entry)
	case rejoinEntry:
		o.count("rejoins", 1)
		err = o.playRejoin(b, entry)
	case contestEntry:
		o.count("contested keys", 1)
		err = o.playContest(entry)
	case writeEntry:
		o.count("writes", 1)
		err = o.playWrite(b, entry)
	case rulesEntry:
		err = o.playRules(entry)
	default:
		err = errors.New("no such kind is known")
	}
	if err != nil {
		o.violate(Evidence, "version %d holds an entry of kind %d: %v", b.version(), entry[0], err)
	}
}

// A log moves from the first version of the rules to the one that its plan names, which is baseRules if it names none.
const baseRules, lastRules = 3, 5

func (m *model) newRules() bool { return m.rules >= baseRules }

// checkRules checks that a block has left the log under no later rules than the operators have signed for.
func (o *others) checkRules(b *block) {
	if signed := max(o.model.plan.facts.head.Rules, baseRules); uint32(o.model.rules) > signed {
		o.violate(Evidence, "version %d is under rules %d, and the operators have signed for %d", b.version(), o.model.rules, signed)
	}
}

func (o *others) playRules(entry []byte) error {
	if len(entry) != 2 || entry[1] <= o.model.rules || entry[1] < baseRules || entry[1] > lastRules {
		return errors.New("it does not lead to later rules that blocks are made under")
	}
	had := o.model.newRules()
	if o.model.rules = entry[1]; o.model.rules == rightRules {
		o.model.beginRights()
	}
	if had {
		return nil
	}
	for _, a := range o.model.plan.applications {
		for _, s := range a.services {
			for _, c := range s.circuits() {
				a.guest[c] = o.model.usedByOthers(c, a)
			}
		}
	}
	return nil
}

func (o *others) playChange(b *block, raw []byte) error {
	var change pb.PlanChange
	var edit pb.PlanEdit
	digest, signatures, err := openSigned(raw, &change)
	if err = cmp.Or(err, edit.UnmarshalVT(change.Edit)); err != nil {
		return err
	}
	p := o.model.plan
	var onCall [][]byte
	for k, listed := range p.onCall {
		if listed {
			onCall = append(onCall, []byte(k))
		}
	}
	onlyDrains := (&pb.PlanEdit{Drains: edit.Drains, Undrain: edit.Undrain}).SizeVT() == edit.SizeVT()
	switch {
	case !bytes.Equal(change.Cluster, o.cluster[:]):
		return errors.New("the change is for another cluster")
	case o.changes[digest]:
		return errors.New("the change has been applied before")
	case change.Expires != 0 && b.Time > change.Expires:
		return errors.New("the change had expired")
	case edit.Withdrawal != nil:
		if w := edit.Withdrawal; !change.OnCall || (&pb.PlanEdit{Withdrawal: w}).SizeVT() != edit.SizeVT() || !o.operatorWithdrew(p.roster, w) {
			return errors.New("the change is not just a withdrawal that an operator signed")
		}
	case change.OnCall && (!onlyDrains || o.signers(onCall, "drain", digest, signatures) == 0):
		return errors.New("the change is not a drain that an on-call key signed")
	case !change.OnCall && !o.operatorsSigned(p.roster, "plan change", digest, signatures):
		return errors.New("the operators did not sign the change")
	case len(edit.Roster) > 0 && b.NextRoster != sha256.Sum256(edit.Roster):
		return errors.New("the change has a roster, but its block does not end the epoch with it")
	}
	o.changes[digest] = true
	var roster pb.Roster
	_ = roster.UnmarshalVT(edit.Roster) // The edit refuses a malformed one.
	for _, m := range roster.Members {
		if p.roster.keys[m.Id] == nil {
			o.pardoned[m.Id] = b.saved
		}
	}
	p.facts.follow(digest, change.OnCall)
	defer o.model.replan()
	for id, sw := range p.switches {
		rekeyed := func(e *pb.PlanSwitchEdit) bool { return e.Name == sw.name && len(e.Key) > 0 }
		if o.model.newRules() && o.model.streams[uint32(id)].generation > 0 && slices.ContainsFunc(edit.Switches, rekeyed) {
			sw.doubted = sw.generation()
		}
	}
	defer o.model.plannedRights(edit.Services)()
	if err := p.editSegments(&edit, raw, o.model.mayHaveMoved); err != nil {
		return err
	}
	o.model.displace(edit.Services)
	return p.facts.withdraw(digest, p.roster, edit.Withdrawal)
}

func (o *others) operatorWithdrew(r *roster, w *pb.PlanWithdrawal) bool {
	digest := sha256.Sum256(binary.BigEndian.AppendUint64(slices.Clone(w.Change), w.Follows))
	return o.signers(r.Operators, "withdrawal", digest, []*pb.OperatorSignature{{Key: w.Operator, Signature: w.Signature}}) > 0
}

func (o *others) playRejoin(b *block, entry []byte) error {
	var rejoin pb.Rejoin
	signature, body, err := splitSigned(entry)
	if err = cmp.Or(err, rejoin.UnmarshalVT(body)); err != nil {
		return err
	}
	r := o.model.plan.roster
	if !o.signedBy(r.keys[rejoin.Member], "rejoin", sha256.Sum256(body), signature) {
		return fmt.Errorf("%s did not sign its rejoin", o.name(rejoin.Member))
	}
	member := r.Members[slices.IndexFunc(r.Members, func(m *pb.Member) bool { return m.Id == rejoin.Member })]
	s := o.model.standings[member.Id]
	if rejoin.Replaces != cmp.Or(s.incarnation, member.FirstIncarnation) {
		return fmt.Errorf("the rejoin of %s does not replace its present incarnation", member.Name)
	}
	s.incarnation, s.rejoins = rejoin.Incarnation, s.rejoins+1
	o.model.standings[member.Id] = s
	harmed := func(a workload.Action) bool { return o.record.lastFault(member.Name, a, b.saved) >= 0 }
	if !slices.ContainsFunc([]workload.Action{workload.Wipe, workload.Rollback, workload.StartLie}, harmed) {
		o.violate(Memory, "%s rejoined at version %d, so it had lost its memory, but its disk was neither wiped nor rolled back", member.Name, b.version())
	}
	return nil
}

func (o *others) playContest(entry []byte) error {
	var contest pb.Contest
	signature, body, err := splitSigned(entry)
	if err = cmp.Or(err, contest.UnmarshalVT(body)); err != nil {
		return err
	}
	if o.model.streams[contest.Switch].generation == 0 {
		return errors.New("it contests a switch that has never reported")
	}
	switch sw := o.model.plan.switches[contest.Switch]; {
	case sw.revoked || sw.isContested() || contest.Generation != sw.generation():
		return fmt.Errorf("it contests a key of %s that is retired, or contested already", sw.name)
	case !o.signedBy(o.model.plan.key(contest.Switch, contest.Generation), "contest", sha256.Sum256(body), signature):
		return fmt.Errorf("%s did not sign the contest of its key", sw.name)
	default:
		sw.contested = contest.Generation
	}
	o.model.replan()
	return nil
}

// playProof does not weigh the proof: the history knows who really lied.
func (o *others) playProof(b *block, entry []byte) error {
	var proof pb.LieProof
	if err := proof.UnmarshalVT(entry[1:]); err != nil {
		return err
	}
	accused := cmp.Or(proof.GetDoubleVote().GetFirst().GetMember(), proof.GetBadEntry().GetBatch().GetMember())
	if signed := cmp.Or(proof.GetDoubleProposal().GetFirst(), proof.GetBadEntry().GetBlock()); signed != nil {
		proposal, err := parseBlock(signed.Header)
		if err != nil {
			return err
		}
		accused = proposal.Proposer
	}
	o.model.convict(accused, entry)
	name := o.name(accused)
	lied, reformed := o.record.lastFault(name, workload.StartLie, b.saved), o.record.lastFault(name, workload.Honest, b.saved)
	if lied < 0 {
		o.violate(Conviction, "version %d convicts %s, which had never lied", b.version(), name)
	} else if lied < reformed && reformed < o.pardoned[accused] {
		o.violate(Conviction, "version %d convicts %s, which had not lied since its pardon", b.version(), name)
	}
	return nil
}

// checkConvicted checks whom honest controllers held to be convicted.
func (c *checker) checkConvicted() {
	c.record.each(history.Controller, func(f *file, rec *history.Record) {
		for _, member := range rec.GetStatus().GetConvicted() {
			if name := c.name(member); !c.record.hasLied(name, rec.Time) && !c.record.lying(f.Name, rec.Time) {
				c.violate(Conviction, "%s holds that %s is convicted, which had never lied", f.Name, name)
			}
		}
	}, history.OfStatus)
}

// checkBlame checks that honest controllers shut out only liars.
func (c *checker) checkBlame() {
	c.record.each(history.Controller, func(f *file, rec *history.Record) {
		offence := rec.GetOffence()
		if !offence.GetBlamed() || c.record.lying(f.Name, rec.Time) {
			return
		}
		c.count("offences blamed on a peer", 1)
		if name := c.name(offence.Member); !c.record.hasLied(name, rec.Time+clockSkew.Microseconds()) {
			c.violate(Blame, "%s blames %s, which had never lied: %s", f.Name, name, offence.Reason)
		}
	}, history.OfOffence)
}
