package change

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Objection is a refusal of a valid change that is most likely a slip. An operator who means it may overrule it.
type Objection struct{ error }

func objectf(format string, args ...any) error { return Objection{fmt.Errorf(format, args...)} }

// IsObjection reports whether err is an Objection.
func IsObjection(err error) bool {
	_, is := errors.AsType[Objection](err)
	return is
}

// some lists the first few of many things.
func some(things []string, separator string) string {
	const few = 8
	if len(things) > few {
		return fmt.Sprintf("%s and %d more", strings.Join(things[:few], separator), len(things)-few)
	}
	return strings.Join(things, separator)
}

// CheckDrain objects to an on-call change whose drain ends a longer one early, or at any time leaves two
// other switches with no route. It judges the planned links, and also those that are up: down has an end of each of the others.
func CheckDrain(p *Proposal, now time.Time, down []netfile.Port) error {
	edit, err := p.Change.Edit()
	if err != nil {
		return err
	}
	for _, wire := range edit.Drains {
		d := plan.ParseDrain(wire)
		if old, ok := drainOf(p.Base, d, now); ok && old.Until > d.Until {
			return objectf("this would cut short the drain of %s", DrainText(p.Base, old))
		}
		if err := checkRoutes(p.Base, d, now, nil); err != nil {
			return Objection{err}
		}
		if len(down) == 0 {
			continue
		}
		if err := checkRoutes(p.Base, d, now, down); err != nil {
			return objectf("on the links that are up now, %w", err)
		}
	}
	return nil
}

// checkRoutes looks at the start of d, and at each moment within it when another drain ends.
func checkRoutes(p *plan.Plan, d plan.Drain, now time.Time, down []netfile.Port) error {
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
		if err := before.lossTo(reachOf(p, out, d)); err != nil {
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

// CheckRewiring objects to a change that wires a drained link's port anew, and so would put it to use
// before the drain ends, unless the change itself ends that drain. The drains are the cluster's present ones.
func CheckRewiring(p *Proposal, drains []plan.Drain, now time.Time) error {
	edit, err := p.Change.Edit()
	if err != nil {
		return err
	}
	for _, f := range freedPorts(p, drains, now) {
		if !slices.ContainsFunc(edit.Undrain, func(port *pb.PlanPort) bool { return port.Switch == f.port.Switch && port.Port == f.port.Port }) {
			return objectf("the new link at %s:%s would carry routes, although that port is drained: %s",
				p.Base.Switch(ident.Switch(f.port.Switch)).Name, f.port.Port, DrainText(p.Base, f.drain))
		}
	}
	return nil
}

// freedPort is an end of a drained link, whose next link is not drained for as long.
type freedPort struct {
	port  *pb.PlanPort
	drain plan.Drain
}

func freedPorts(p *Proposal, drains []plan.Drain, now time.Time) (freed []freedPort) {
	for _, d := range drains {
		id, isLink := p.Base.LinkAt(d.Switch, d.Port)
		if !isLink || !d.Holds(now.UnixMicro()) {
			continue
		}
		// The drain stays with its own port, so only the far end can be freed.
		far := p.Base.Link(id).From(d.Switch)
		next, wired := p.Next.LinkAt(far.Peer, far.PeerPort)
		if wired && !slices.ContainsFunc(drains, func(x plan.Drain) bool { return x.Covers(p.Next.Link(next)) && x.Until >= d.Until }) {
			freed = append(freed, freedPort{&pb.PlanPort{Switch: uint32(far.Peer), Port: far.PeerPort}, d})
		}
	}
	return freed
}

// EndingDrains returns the unsigned change p with an undrain for each port that CheckRewiring would
// object to, so that the signers see and sign the end of those drains.
func EndingDrains(p *Proposal, now time.Time) (*Proposal, error) {
	freed := freedPorts(p, p.Base.Drains(), now)
	if len(freed) == 0 {
		return p, nil
	}
	edit, err := p.Change.Edit()
	if err != nil {
		return nil, err
	}
	for _, f := range freed {
		edit.Undrain = append(edit.Undrain, f.port)
	}
	c, err := p.Base.NewChange(edit, p.Change.Note)
	if err != nil {
		return nil, err
	}
	return newProposal(p.Base, c)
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
