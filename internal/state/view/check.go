package view

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/accuse"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// The reasons for which an entry is refused, besides a fault in its form.
var (
	// ErrReplayed is for an entry whose turn has passed.
	ErrReplayed = errors.New("already committed or overtaken")
	// ErrGap is for a report whose turn has not come.
	ErrGap = errors.New("not next in its stream")
	// ErrNotEnrolled is for a party or a key that the plan does not allow to speak.
	ErrNotEnrolled = errors.New("not enrolled")
	// ErrForged is for a signature that its claimed signer did not make.
	ErrForged = errors.New("forged signature")
)

// Screen returns nil if e may commit on this view, at once or after earlier
// reports of its stream. It checks no signature.
func (s *state) Screen(e *evidence.Entry) error {
	switch e.Kind {
	case evidence.KindReport:
		return s.screenReport(e.Report, s.progress.at(e.Report.Switch))
	case evidence.KindWrite:
		_, _, err := s.screenWrite(e.Write)
		return err
	case evidence.KindRejoin:
		return s.screenRejoin(e.Rejoin)
	case evidence.KindContest:
		return s.screenContest(e.Contest)
	case evidence.KindRules:
		return ErrRulesSent
	case evidence.KindProof:
		_, err := s.screenProof(e)
		return err
	default:
		return s.screenChange(e.Body)
	}
}

func (s *state) screenReport(r *evidence.Report, stream progress) error {
	enrolled := s.plan.Switch(r.Switch)
	switch {
	case enrolled == nil:
		return fmt.Errorf("switch number %d: %w", r.Switch, ErrNotEnrolled)
	case r.Compare(stream.Position) <= 0:
		return s.reportError(r, ErrReplayed)
	case enrolled.Revoked:
		return s.reportError(r, fmt.Errorf("the switch is revoked: %w", ErrNotEnrolled))
	case r.Generation != enrolled.Generation:
		return s.reportError(r, fmt.Errorf("its key is of generation %d, not %d: %w", r.Generation, enrolled.Generation, ErrNotEnrolled))
	case r.Boot == stream.Boot && r.Generation != stream.Generation:
		return s.reportError(r, errors.New("a new key must start a new boot"))
	}
	return s.knowsSigners(r)
}

// knowsSigners returns nil if the plan has every key that a report names, retired or not.
func (s *state) knowsSigners(r *evidence.Report) error {
	if !s.plan.Switch(r.Switch).HasKey(r.Generation) {
		return s.reportError(r, fmt.Errorf("it names key %d: %w", r.Generation, ErrNotEnrolled))
	}
	for i := range r.Links {
		if l := &r.Links[i]; !s.plan.Switch(ident.Switch(l.Peer.Switch)).HasKey(l.Peer.Generation) {
			return s.reportError(r, fmt.Errorf("a link-up names key %d of switch number %d: %w", l.Peer.Generation, l.Peer.Switch, ErrNotEnrolled))
		}
	}
	return nil
}

func (s *state) reportError(r *evidence.Report, cause error) error {
	name := fmt.Sprint("number ", r.Switch)
	if enrolled := s.plan.Switch(r.Switch); enrolled != nil {
		name = enrolled.Name
	}
	return fmt.Errorf("report %d of boot %d of switch %s: %w", r.Seq, r.Boot, name, cause)
}

func (s *state) screenRejoin(r *pb.Rejoin) error {
	standing, ok := s.standings[ident.Member(r.Member)]
	switch {
	case !ok:
		return fmt.Errorf("rejoin of controller %d: %w", r.Member, ErrNotEnrolled)
	case r.Replaces != standing.Incarnation:
		return fmt.Errorf("rejoin of controller %d: %w", r.Member, ErrReplayed)
	case r.Incarnation == r.Replaces:
		return fmt.Errorf("the rejoin of controller %d names no new incarnation", r.Member)
	}
	return nil
}

// screenProof returns the accused.
func (s *state) screenProof(e *evidence.Entry) (ident.Member, error) {
	m, err := accuse.Accused(e)
	if err != nil {
		return m, err
	}
	switch standing, ok := s.standings[m]; {
	case !ok:
		return m, fmt.Errorf("proof against controller %d: %w", m, ErrNotEnrolled)
	case standing.Convicted:
		return m, fmt.Errorf("proof against controller %d, which is convicted: %w", m, ErrReplayed)
	}
	return m, nil
}

// Verify checks every signature in the entries, and returns a verdict for each.
// The verdicts hold for any view whose plan has the same hash. A report's ErrForged holds for every
// view, since one that names an unknown key is refused unread. A forgery costs many times what a good
// signature does (see keys.Batch), so keep different senders' entries apart.
func (v *View) Verify(entries []*evidence.Entry) []error {
	verdicts := make([]error, len(entries))
	v.verify(entries, verdicts)
	return verdicts
}

func (v *View) verify(entries []*evidence.Entry, verdicts []error) {
	cluster := v.plan.Cluster()
	v.warmKeys(entries)
	var batch keys.Batch[keys.Switch]
	v.verifyWrites(entries, verdicts)
	for i, e := range entries {
		r := e.Report
		if r == nil {
			if e.Write == nil {
				verdicts[i] = v.verifyOther(e)
			}
			continue
		}
		if verdicts[i] = v.knowsSigners(r); verdicts[i] != nil {
			continue
		}
		batch.Add(v.plan.SwitchKey(r.Switch, r.Generation), keys.Report, cluster, e.Digest, e.Signature)
		for k := range r.Links {
			l := &r.Links[k]
			batch.Add(v.plan.SwitchKey(ident.Switch(l.Peer.Switch), l.Peer.Generation), keys.LinkStatement, cluster, l.Digest, l.Countersignature)
		}
	}
	valid := batch.Verify()
	for i, e := range entries {
		if r := e.Report; r != nil && verdicts[i] == nil {
			switch bad := slices.Index(valid[:1+len(r.Links)], false); {
			case bad == 0:
				verdicts[i] = v.reportError(r, ErrForged)
			case bad > 0:
				verdicts[i] = v.reportError(r, fmt.Errorf("the other end of port %q: %w", r.Links[bad-1].Own.Port, ErrForged))
			}
			valid = valid[1+len(r.Links):]
		}
	}
}

func (v *View) verifyOther(e *evidence.Entry) error {
	switch e.Kind {
	case evidence.KindContest:
		return v.verifyContest(e)
	case evidence.KindRejoin:
		if !v.plan.ControllerKey(ident.Member(e.Rejoin.Member)).Verify(keys.Rejoin, v.plan.Cluster(), e.Digest, e.Signature) {
			return fmt.Errorf("rejoin of controller %d: %w", e.Rejoin.Member, ErrForged)
		}
		return nil
	case evidence.KindRules:
		return nil
	case evidence.KindProof:
		return accuse.VerifyNew(v.plan, e)
	default:
		return v.plan.VerifyChange(e.Body)
	}
}
