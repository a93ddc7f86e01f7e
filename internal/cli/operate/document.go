package operate

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cairn-sdn/cairn/internal/cli/change"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/setup/placement"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// document is a file that operators sign: a founding plan, or a drafted change.
type document interface {
	Sign(keys.Private[keys.Operator]) error
	Bytes() []byte
	// result is the plan that the document leads to.
	result() *plan.Plan
	// cabling is what it was previewed on, if anything.
	cabling() *change.Cabling
	review(now time.Time) (report, error)
}

func readDocument(path string) (document, error) {
	raw, err := config.ReadFile(path, config.MaxGenesis)
	if err != nil {
		return nil, err
	}
	p, err := change.ParseProposal(raw)
	if err == nil {
		return changeDocument{p}, nil
	}
	if errors.Is(err, change.ErrNotProposal) {
		var g *plan.Genesis
		if g, err = plan.ReadGenesis(raw); err == nil {
			if err = g.VerifySoFar(); err == nil {
				return foundingDocument{g}, nil
			}
		}
	}
	return nil, fmt.Errorf("%s: %w", path, err)
}

func readProposal(path string) (*change.Proposal, error) {
	d, err := readDocument(path)
	if err != nil {
		return nil, err
	}
	c, ok := d.(changeDocument)
	if !ok {
		return nil, fmt.Errorf("%s is a founding plan, which controllers take with 'cairnctl join'", path)
	}
	return c.Proposal, nil
}

// signing says who has signed a document.
type signing struct {
	SignedBy []string `json:"signed_by"`
	Needed   int      `json:"signatures_needed"`
}

func signingOf(signatures []*pb.OperatorSignature, p *plan.Plan) signing {
	s := signing{[]string{}, p.Roster().Threshold}
	for _, key := range p.Roster().Operators {
		if slices.ContainsFunc(signatures, func(sig *pb.OperatorSignature) bool { return slices.Equal(sig.Key, key.Bytes()) }) {
			s.SignedBy = append(s.SignedBy, key.String())
		}
	}
	return s
}

func (s signing) print(line printer) {
	line("Signatures: %d of the %d needed.", len(s.SignedBy), s.Needed)
	for _, key := range s.SignedBy {
		line("  %s", key)
	}
}

type foundingDocument struct{ *plan.Genesis }

func (d foundingDocument) result() *plan.Plan { return d.Plan }

func (foundingDocument) cabling() *change.Cabling { return nil }

func (d foundingDocument) Sign(key keys.Private[keys.Operator]) error {
	if err := d.Plan.CheckOperator(key.Public()); err != nil {
		return err
	}
	d.Genesis.Sign(key)
	return nil
}

func (d foundingDocument) review(now time.Time) (report, error) {
	return foundingReview{summarize(d.Plan, now), signingOf(d.Signatures, d.Plan)}, nil
}

type foundingReview struct {
	summary
	signing
}

func (r foundingReview) print(line printer) {
	r.summary.print(line)
	r.signing.print(line)
}

type changeDocument struct{ *change.Proposal }

func (d changeDocument) result() *plan.Plan { return d.Next }

func (d changeDocument) cabling() *change.Cabling { return d.Cabling }

func (d changeDocument) review(now time.Time) (report, error) {
	effect, err := change.EffectOf(d.Proposal, now)
	var expires time.Time
	if d.Change.Expires != 0 {
		expires = time.UnixMicro(d.Change.Expires).UTC().Truncate(time.Second)
	}
	var fatal []string
	if d.Next.Roster().Epoch != d.Base.Roster().Epoch {
		fatal = placement.Of(d.Next.Roster()).Fatal()
	}
	return changeReview{
		WithoutApplications: !d.Change.OnCall && d.Cabling == nil && d.BearsOnRoutes() && len(d.Base.Grants()) > 0, FatalSites: fatal,
		Change: d.Change.Digest().String(), Cluster: d.Change.Cluster.String(), Note: d.Change.Note, Expires: expires, WithdrawnBy: d.WithdrawnBy(),
		Differences: change.Describe(d.Proposal), Routes: effect, signing: signingOf(d.Change.Signatures, d.Base), proposal: d.Proposal,
	}, err
}

type changeReview struct {
	Change      string         `json:"change"`
	Cluster     string         `json:"cluster"`
	Note        string         `json:"note"`
	Expires     time.Time      `json:"expires,omitzero"`
	WithdrawnBy string         `json:"withdrawn_by,omitempty"`
	Differences []change.Line  `json:"differences"`
	Routes      *change.Effect `json:"routes"`
	// WithoutApplications says that Routes leaves out the applications' services.
	WithoutApplications bool `json:"without_applications,omitempty"`
	// FatalSites is set for a change of the controllers or operators.
	FatalSites []string `json:"fatal_sites,omitempty"`
	signing

	proposal *change.Proposal
}

func (r changeReview) print(line printer) {
	line("change %.16s of cluster %.16s", r.Change, r.Cluster)
	if r.Note != "" {
		line("note: %s", r.Note)
	}
	for _, difference := range r.Differences {
		line("%v", difference)
	}
	if r.proposal.Next.Roster().Epoch != r.proposal.Base.Roster().Epoch {
		printMargins(line, r.proposal.Next)
	}
	printEffect(line, r.Routes)
	if r.proposal.Change.OnCall {
		return
	}
	if r.WithoutApplications {
		line("This leaves out the applications' services. 'plan apply' objects if the change harms one.")
	}
	switch {
	case r.WithdrawnBy != "":
		line("It is WITHDRAWN by %s.", r.WithdrawnBy)
	case r.Expires.IsZero():
		line("It NEVER EXPIRES. Draft it again with this release.")
	default:
		line("It expires at %s.", r.Expires.Format(time.RFC3339))
	}
	r.signing.print(line)
}

func printEffect(line printer, e *change.Effect) {
	const examples = 5
	basis := "With every planned link up at its floor"
	if e.Version != nil {
		basis = fmt.Sprintf("On the links that were up at version %d", *e.Version)
	}
	list := func(heading, separator string, items []string) {
		const most = 20
		if n := len(items); n > most {
			line("  %s: %s and %d more", heading, strings.Join(items[:most], separator), n-most)
		} else if n > 0 {
			line("  %s: %s", heading, strings.Join(items, separator))
		}
	}
	byName := func() {
		list("STOPPED, for want of a path", ", ", e.Stopped)
		list("OVERBOOKED", "; ", e.Overbooked)
		list("STOPPED, for want of room", ", ", e.NoRoom)
		list("WAITING, as no path has room for their bandwidth", ", ", e.Waiting)
		if e.RoomUnknown {
			line("  NOT KNOWN with no connection: which services are left no room. 'plan apply' objects if one is.")
		}
		list("NO LONGER KEPT from a link or duct that they avoid", ", ", e.Loosened)
		list("DISPLACED, so that they carry nothing", ", ", e.Displaced)
		list("ALREADY AT a port and VLAN that the change uses", ", ", e.Sharing)
		list("QUARANTINED", "; ", e.Quarantined)
		list("not up, so unused until it is", "; ", e.NotUp)
	}
	if len(e.Changes)+len(e.CutOff)+len(e.Stranded)+len(e.Stopped) == 0 && e.Complete {
		line("%s, no route changes.", basis)
		byName()
		return
	}
	line("%s:", basis)
	tally := func(t change.Tally, of string) {
		line("  %s: %d; moved %d, lost %d, gained %d", of, t.Total, t.Moved, t.Lost, t.Gained)
	}
	if e.Complete {
		tally(e.Pairs, "routes")
	} else {
		tally(e.Pairs, "sampled routes")
	}
	if e.Services.Total > 0 {
		tally(e.Services, "services")
	}
	list("CUT OFF from the rest", " ", e.CutOff)
	list("STRANDED", "; ", e.Stranded)
	byName()
	for _, c := range e.Changes[:min(len(e.Changes), examples)] {
		if c.Service == "" {
			line("  %s to %s: %s -> %s", c.Src, c.Dst, pathText(c.Before, "no route"), pathText(c.After, "no route"))
		} else {
			line("  service %s, %s to %s: %s -> %s", c.Service, c.Src, c.Dst, pathText(c.Before, "no path"), pathText(c.After, "no path"))
		}
	}
}

func pathText(p *change.Path, none string) string {
	if p == nil {
		return none
	}
	return fmt.Sprintf("%s (%d)", strings.Join(p.Switches, " "), p.Cost)
}
