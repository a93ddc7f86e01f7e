package change

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/cairn-sdn/cairn/internal/query/health"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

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
	return objectTo("not voting", others, "writes would stop, and the change could not be taken back: it needs %d controllers to vote, and leaves %d (%s); down, cut off, new or moved are %s",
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
	object := func(format string, args ...any) error {
		return objectTo("too slow", []string{"the controllers"}, risk+": "+format, args...)
	}
	switch promise, tooFar := head.Latency, speed.RoundTrip > head.RoundTrip()*3/2; {
	case speed.RoundTrip == 0:
		return object("too few controllers have told their round trips")
	case tooFar && head.StatedRoundTrip > 0:
		return object("a quorum answers in %v, and --round-trip allows for %v", speed.RoundTrip.Round(100*time.Microsecond), head.StatedRoundTrip)
	case tooFar:
		return object("a quorum answers in %v, which needs a promise of %v, not %v",
			speed.RoundTrip.Round(100*time.Microsecond), (trips * speed.RoundTrip).Round(time.Millisecond), promise)
	case !speed.Timed && promise < plan.DefaultLatency:
		return object("too few controllers have timed the commits of switches' reports, and a promise under %v needs that", plan.DefaultLatency)
	case speed.Commit > promise/commits:
		return object("commits take over %v, which needs a promise of %v, not %v", speed.Commit, commits*speed.Commit, promise)
	}
	return nil
}

// maxClockError is how far two clocks may differ, and both count as right.
const maxClockError = time.Minute

// Lag returns how far block time is held behind clocks that are right: the local one, and those of more than f controllers, which
// clocks reads. That is so from when slow clocks are put right until the last drain has ended. A drain must then last that much longer,
// since the lag also ends if the controllers restart.
func Lag(blockTime, local time.Time, f int, clocks func() []time.Time) time.Duration {
	lag := local.Sub(blockTime)
	if lag <= maxClockError || len(slices.DeleteFunc(clocks(), func(t time.Time) bool { return local.Sub(t).Abs() > maxClockError })) <= f {
		return 0
	}
	return lag.Round(time.Second)
}

// CheckClock objects if block time is far from the local time. A drain that was dated by a wrong block time
// would last too long, or end too soon, once that was put right.
func CheckClock(blockTime, local time.Time) error {
	if local.Sub(blockTime).Abs() <= maxClockError {
		return nil
	}
	return objectTo("wrong", []string{"clocks"}, "the cluster's time is %s, and this machine's is %s. The drain would end by the cluster's, so put the wrong clocks right first",
		blockTime.UTC().Format(time.RFC3339), local.UTC().Format(time.RFC3339))
}
