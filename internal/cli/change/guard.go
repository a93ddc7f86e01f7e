package change

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cairn-sdn/cairn/internal/query/health"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// Objection is a refusal of a valid change that is most likely a slip. An operator who means it may overrule it.
type Objection struct{ error }

func objectf(format string, args ...any) error { return Objection{fmt.Errorf(format, args...)} }

// IsObjection reports whether err is an Objection.
func IsObjection(err error) bool {
	_, is := errors.AsType[Objection](err)
	return is
}

// Together returns the first error that is no Objection. Failing that it returns one Objection that holds all the
// others, a line each, since whoever overrules one overrules them all.
func Together(errs ...error) error {
	if i := slices.IndexFunc(errs, func(err error) bool { return err != nil && !IsObjection(err) }); i >= 0 {
		return errs[i]
	}
	if all := errors.Join(errs...); all != nil {
		return Objection{all}
	}
	return nil
}

// Unchecked makes an Objection of the failure of a check.
func Unchecked(err error) error {
	if err == nil || IsObjection(err) {
		return err
	}
	return objectf("a check could not be made: %w", err)
}

// Refusal is the cluster's reason not to take a valid change now. Nobody may overrule it.
type Refusal struct{ error }

// some lists the first few of many things.
func some(things []string, separator string) string {
	const few = 8
	if len(things) > few {
		return fmt.Sprintf("%s and %d more", strings.Join(things[:few], separator), len(things)-few)
	}
	return strings.Join(things, separator)
}

// CheckDrain objects to an on-call change whose drain ends a longer one early, or at any time leaves a service or two
// other switches with no route. It judges the planned links, and also those that are up: down has an end of each of the others.
func CheckDrain(p *Proposal, now time.Time, down []netfile.Port) error {
	edit, err := p.Change.Edit()
	if err != nil {
		return err
	}
	var objections []error
	for _, d := range p.cutShort(now) {
		objections = append(objections, objectf("this would cut short the drain of %s", p.Base.DrainText(d)))
	}
	services := p.Cabling.services(p.Base)
	for _, wire := range edit.Drains {
		d := plan.ParseDrain(wire)
		planned := checkRoutes(p.Base, services, d, now, nil)
		if planned != nil {
			objections = append(objections, Objection{planned})
		}
		if len(down) == 0 {
			continue
		}
		if err := checkRoutes(p.Base, services, d, now, down); err != nil && (planned == nil || err.Error() != planned.Error()) {
			objections = append(objections, objectf("on the links that are up now, %w", err))
		}
	}
	return Together(objections...)
}

// checkRoutes looks at the start of d, and at each moment within it when another drain ends.
func checkRoutes(p *plan.Plan, services []plan.Service, d plan.Drain, now time.Time, down []netfile.Port) error {
	moments := []int64{now.UnixMicro()}
	for _, other := range p.Drains() {
		if other.Holds(now.UnixMicro()) && d.Holds(other.Until) {
			moments = append(moments, other.Until)
		}
	}
	slices.Sort(moments)
	broken := make([]bool, p.NumLinks())
	for _, end := range down {
		if sw, known := p.Named(end.Switch); known {
			if id, ok := p.LinkAt(sw, end.Name); ok {
				broken[id] = true
			}
		}
	}
	for _, moment := range slices.Compact(moments) {
		out := slices.Clone(broken)
		for _, other := range p.Drains() {
			if other.Holds(moment) {
				markDrained(p, other, out)
			}
		}
		before := reachOf(p, out, d)
		markDrained(p, d, out)
		if err := before.lossTo(reachOf(p, out, d), services); err != nil {
			return err
		}
	}
	return nil
}

func markDrained(p *plan.Plan, d plan.Drain, out []bool) {
	for _, id := range p.LinksOf(d.Switch) {
		out[id] = out[id] || d.Covers(p.Link(id))
	}
}

func (p *Proposal) cutShort(now time.Time) []plan.Drain {
	return p.Base.CutShort(p.Next, now.UnixMicro())
}

// CheckRewiring objects to a change that wires a drained link's port anew, and so would put it to use
// before the drain ends. The cluster refuses such a change, unless it has been through EndingDrains.
func CheckRewiring(p *Proposal, now time.Time) error {
	var objections []error
	for _, d := range p.cutShort(now) {
		objections = append(objections, objectf("a new link would carry routes at a port that is drained: %s", p.Base.DrainText(d)))
	}
	return Together(objections...)
}

// EndingDrains returns the unsigned change p, made to name the drains that CheckRewiring objects to, so that the
// signers see and sign the end of those and of no others.
func EndingDrains(p *Proposal, now time.Time) (*Proposal, error) {
	cut := p.cutShort(now)
	if len(cut) == 0 {
		return p, nil
	}
	edit, err := p.Change.Edit()
	if err != nil {
		return nil, err
	}
	c, err := p.Base.NewChange(edit, p.Change.Note, cut...)
	if err != nil {
		return nil, err
	}
	return newProposal(p.Base, c)
}

// CheckAdmission returns the Refusal that the cluster would give a change, with that plan and at that block time.
func CheckAdmission(p *Proposal, current *plan.Plan, now time.Time) error {
	if err := current.Admit(p.Change.Bytes(), now.UnixMicro()); err != nil && !errors.Is(err, plan.ErrNotSubmitted) { // The client signs as it sends.
		return Refusal{err}
	}
	return nil
}

// CheckVoters objects to a change of controllers after which fewer than a quorum would be voting. Of those that stay as they
// are, voting picks the ones that can vote together now. One that is new, or must move to other addresses, does not count.
func CheckVoters(p *Proposal, voting func(staying []string) []string) error {
	var all, staying []string
	next := p.Next.Roster()
	for _, m := range next.Members {
		all = append(all, m.Name)
		if was := p.Base.Roster().Member(m.ID); was != nil && plan.Addresses(was) == plan.Addresses(&m) {
			staying = append(staying, m.Name)
		}
	}
	left := voting(staying)
	if len(left) >= next.Quorum() {
		return nil
	}
	others := slices.DeleteFunc(all, func(name string) bool { return slices.Contains(left, name) })
	return objectf("writes would stop, and the change could not be taken back: it needs %d controllers to vote, and leaves %d (%s); down, cut off, new or moved are %s",
		next.Quorum(), len(left), strings.Join(left, " "), strings.Join(others, " "))
}

// ShortensPromise reports whether the change lowers the promised latency, or the round trip that it allows for.
func (p *Proposal) ShortensPromise() bool {
	was, is := p.Base.Head(), p.Next.Head()
	return is.Latency < was.Latency || is.RoundTrip() < was.RoundTrip()
}

// CheckPromise objects to a promised latency that is too short for the controllers' speed. One that cannot
// certify a version within the promise is stale, and takes from no reader the change that would mend that.
func CheckPromise(p *Proposal, speed health.Speed) error {
	// A measured round trip may be half as long again as the plan's, as in the controllers' status.
	// Staying fresh takes a commit, and a ping and a sync besides.
	const trips, commits = plan.DefaultTrips, 3
	const risk = "writes might stop, and the change could then be taken back only on a controller's machine"
	head := p.Next.Head()
	switch promise, tooFar := head.Latency, speed.RoundTrip > head.RoundTrip()*3/2; {
	case speed.RoundTrip == 0:
		return objectf("%s: too few controllers have told their round trips", risk)
	case tooFar && head.StatedRoundTrip > 0:
		return objectf("%s: a quorum answers in %v, and --round-trip allows for %v", risk, speed.RoundTrip.Round(100*time.Microsecond), head.StatedRoundTrip)
	case tooFar:
		return objectf("%s: a quorum answers in %v, which needs a promise of %v, not %v",
			risk, speed.RoundTrip.Round(100*time.Microsecond), (trips * speed.RoundTrip).Round(time.Millisecond), promise)
	case speed.Commit > promise/commits:
		return objectf("%s: commits take over %v, which needs a promise of %v, not %v", risk, speed.Commit, commits*speed.Commit, promise)
	}
	return nil
}

// CheckClock objects if block time is far from the local time. A drain that was dated by a wrong block time
// would last too long, or end too soon, once that was put right.
func CheckClock(blockTime, local time.Time) error {
	if local.Sub(blockTime).Abs() <= time.Minute {
		return nil
	}
	return objectf("the cluster's time is %s, and this machine's is %s. The drain would end by the cluster's, so put the wrong clocks right first",
		blockTime.UTC().Format(time.RFC3339), local.UTC().Format(time.RFC3339))
}
