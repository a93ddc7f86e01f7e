package fabric

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// State is what the reported rules do for a service.
type State uint8

// The states.
const (
	Stopped State = iota
	Carrying
	// Protected is Carrying, with a backup ready for every hop.
	Protected
)

// Reason says why a service is down, or is not protected.
type Reason uint8

// The reasons.
const (
	None Reason = iota
	NotFinalized
	Displaced
	Unlawful
	NotForwarding
	NotBack
	NotLaid
	Unmet
	Unpaired
	MissingRule
	Rewired
	LinkDown
	LinkBarred
	GateShut
	NoRoom
	NoPort
	PortDown
	ApplianceDown
	FilterLost
	NoMAC
	Unheard
	OnBackup
	NoBackup
)

func (r Reason) String() string {
	return [...]string{
		NotFinalized: "the upgrade is not finalized, and until then no service is judged, laid or repaired",
		Displaced:    "one of the operators' services has taken its traffic", Unlawful: "the plan forbids its path",
		NotForwarding: "a switch takes no services", NotBack: "a switch is not back from a recovery",
		NotLaid: "its first switch has no rule for it", Unmet: "no path that meets its constraints is laid",
		Unpaired: "no path that shares no risk with its partner's is laid", MissingRule: "a switch lacks its rule",
		Rewired: "a link of its path has left the plan", LinkDown: "a link is down", LinkBarred: "a link is not usable",
		GateShut: "a link's end lets no service in", NoRoom: "a link has no room for the header",
		NoPort: "a switch lacks its port", PortDown: "one of its ports is dark or blocked",
		ApplianceDown: "a port of its appliance is dark or missing", FilterLost: "a filter has lost its flows",
		NoMAC: "it has no to_mac, so routers and TCP ignore its frames", Unheard: "its switch, or each end of a link, is silent",
		OnBackup: "a link is down, and its backup is in use", NoBackup: "a link has no backup",
	}[r]
}

// Status is that of one service.
type Status struct {
	State State
	// Why is about Switch, and its Port if that is set.
	Why    Reason
	Switch ident.Switch
	Port   string
	// Breach is how the plan forbids its path, if it does.
	Breach lawful.Breach
	// Path has the switches that its packets cross by the rules, backups in use included. It is nil if the rules do not deliver them.
	// So with a Breach, it shows that they are delivered all the same.
	Path []ident.Switch
}

func (s *Status) blame(state State, why Reason, sw ident.Switch, port string) {
	if state < s.State || state == s.State && why == OnBackup && s.Why == NoBackup {
		s.State, s.Why, s.Switch, s.Port = state, why, sw, port
	}
}

// Status follows a service's packets. Of several faults it names the first that they meet.
func (f *Fabric) Status(s *plan.Service) Status {
	if s.Displaced() {
		return Status{Why: Displaced, Switch: s.From}
	}
	if f.view.Rules() < evidence.Rules4 {
		return Status{Why: NotFinalized, Switch: s.From}
	}
	t := f.Terms(s)
	c, status := t.Current(), Status{State: Protected, Breach: t.Breach}
	if c != nil {
		status.Breach = t.Judge(c)
	}
	if status.Breach != lawful.None {
		status.blame(Stopped, Unlawful, s.From, "")
	}
	f.blamePort(&status, s.From, s.In.Port)
	if c == nil || c.Parked() {
		why := NotLaid
		if s.DiverseFrom() != "" {
			why = Unpaired
		} else if t.Limits != nil {
			why = Unmet
		}
		f.blameSwitch(&status, s.From)
		f.blameSwitch(&status, s.To)
		status.blame(Stopped, why, s.From, "")
		return status
	}
	status.Path = f.follow(&status, c)
	f.blamePort(&status, s.To, s.Out.Port)
	if s.Out.Port != "" && s.ToMAC == [6]byte{} {
		status.blame(Stopped, NoMAC, s.To, s.Out.Port)
	}
	if len(c.Stops) == 1 && f.Absent(s.From) {
		status.blame(Stopped, Unheard, s.From, "")
	}
	return status
}

func (f *Fabric) follow(status *Status, c *Chain) []ident.Switch {
	path := []ident.Switch{c.Stops[0].Switch}
	for i, stop := range c.Stops {
		if c.Rules[i] == nil {
			f.blameSwitch(status, stop.Switch)
			status.blame(Stopped, MissingRule, stop.Switch, "")
			return nil
		}
		if f.Has(stop.Switch, segment.FilterLost, "") && (stop.Filter || i == 0) {
			status.blame(Stopped, FilterLost, stop.Switch, "")
		} else if stop.Filter && f.Unfiltering(stop.Switch) {
			fault := slices.MinFunc(slices.Collect(maps.Keys(f.node(stop.Switch).filterFaults)), func(a, b segment.Condition) int { return cmp.Compare(a.Port, b.Port) })
			status.blame(Stopped, ApplianceDown, stop.Switch, fault.Port)
		}
		if i == len(c.Stops)-1 {
			break
		}
		crossings, ok := f.AppendLeg(nil, c, i)
		if !ok {
			status.blame(Stopped, Rewired, stop.Switch, "")
			return nil
		}
		for len(crossings) > 0 {
			x := crossings[0]
			p, hops := f.Passage(x), segment.Hops{x.Hop}
			if f.blameCrossing(status, x, p); !p.Carries() {
				return nil
			} else if p.Way != Direct {
				_, hops = f.Backup(x)
			}
			path, crossings = append(path, f.Switches(x.Switch, hops)...), crossings[p.Hops():]
		}
	}
	return path
}

func (f *Fabric) blameCrossing(status *Status, x Crossing, p Passage) {
	links := f.Links(x.Switch, x.Hop)
	wire := f.plan.Link(links[0]).From(x.Switch)
	switch p.Way {
	case Direct:
		if f.Absent(x.Switch) && f.Absent(wire.Peer) {
			status.blame(Stopped, Unheard, x.Switch, wire.Port)
		} else if !f.Standby(x).Carries() {
			status.blame(Carrying, NoBackup, x.Switch, wire.Port)
		}
	case RoundLink, RoundSwitch:
		status.blame(Carrying, OnBackup, x.Switch, wire.Port)
	case Cut:
		status.blame(Stopped, LinkDown, x.Switch, wire.Port)
	case Lost:
		for _, id := range f.Members(x.Switch, x.Hop) {
			l := f.plan.Link(id)
			for _, sw := range [...]ident.Switch{x.Switch, wire.Peer} {
				if port := l.From(sw).Port; f.LinkState(id) == Barred {
					status.blame(Stopped, LinkBarred, sw, port)
				} else if f.blameSwitch(status, sw); f.Has(sw, segment.NoRoom, port) {
					status.blame(Stopped, NoRoom, sw, port)
				} else if f.Has(sw, segment.GateShut, port) {
					status.blame(Stopped, GateShut, sw, port)
				}
			}
		}
		status.blame(Stopped, LinkBarred, x.Switch, wire.Port)
	}
}

func (f *Fabric) blameSwitch(status *Status, sw ident.Switch) {
	if f.Restored(sw) {
		status.blame(Stopped, NotBack, sw, "")
	} else if !f.TakesRules(sw) {
		status.blame(Stopped, NotForwarding, sw, "")
	}
}

func (f *Fabric) blamePort(status *Status, sw ident.Switch, port string) {
	if f.Has(sw, segment.PortMissing, port) {
		status.blame(Stopped, NoPort, sw, port)
	} else if f.Has(sw, segment.PortDark, port) {
		status.blame(Stopped, PortDown, sw, port)
	}
}
