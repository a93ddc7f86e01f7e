package change

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/internal/query/health"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// Finalize moves the cluster to this release's rules, if it is under earlier ones. The draft can then hold nothing else.
func (d *Draft) Finalize() {
	if d.base.Rules() < evidence.CurrentRules {
		d.edit.Rules = uint32(evidence.CurrentRules)
	}
}

// CheckHandOvers objects to finalizing while applications have services with no first port that could take passing packets round
// a waypoint. Under rules 4 those get no path, unless their grant names the hand-over.
func CheckHandOvers(p *plan.Plan, written []plan.Service) error {
	var names []string
	for _, s := range written {
		if s.In.Port == "" && !s.Displaced() && p.Switch(max(s.From, s.To)) != nil && lawful.TermsOf(p, s).TakesTransit() {
			names = append(names, s.Name)
		}
	}
	return objectTo("stopped", names,
		"these services would stop, unless they name a first port or their grant gets the term %s: %s", segment.HandOver, some(names, ", "))
}

// Readiness says who could go on under a version of the rules.
type Readiness struct {
	Controllers []ControllerReadiness `json:"controllers"`
	// Mirrors are those that more than f controllers serve. A client that keeps a copy of the view counts as one.
	Mirrors []MirrorReadiness `json:"mirrors"`

	rules evidence.Rules
	f     int
}

// ControllerReadiness rests on a controller's own word, and on whether its peers get its votes.
type ControllerReadiness struct {
	Name    string `json:"name"`
	Site    string `json:"site"`
	Release string `json:"release"`
	// KnownRules is 0 if it did not answer.
	KnownRules evidence.Rules `json:"known_rules"`
	Ready      bool           `json:"ready"`
	Why        string         `json:"why"`
}

// MirrorReadiness stands for all the mirrors that share a reader's name and know the same rules.
type MirrorReadiness struct {
	Reader string `json:"reader"`
	// Hosts leaves out an address that too few controllers see.
	Hosts      []string       `json:"hosts"`
	KnownRules evidence.Rules `json:"known_rules"`
	Ready      bool           `json:"ready"`
}

func (m MirrorReadiness) String() string {
	if len(m.Hosts) == 0 {
		return m.Reader
	}
	return m.Reader + " at " + some(m.Hosts, " ")
}

// ReadinessOf judges a cluster of which f controllers may lie. They can make only as many controllers unready, and no mirror.
func ReadinessOf(members []health.Member, sum health.Summary, f int, rules evidence.Rules) Readiness {
	var knowing []string
	for _, m := range members {
		if health.Rules(m.Status.GetKnownRules()) >= rules {
			knowing = append(knowing, m.Name)
		}
	}
	r, ready := Readiness{Mirrors: mirrorsOf(members, f, rules), rules: rules, f: f}, sum.InTouch(knowing)
	for _, m := range members {
		c := ControllerReadiness{Name: m.Name, Site: m.Site, Release: fmt.Sprintf("%.64s", m.Status.GetRelease()), Ready: slices.Contains(ready, m.Name)}
		if m.Status != nil {
			c.KnownRules = health.Rules(m.Status.KnownRules)
		}
		switch {
		case c.Ready:
		case m.Status == nil:
			c.Why = "unreachable"
		case c.KnownRules < rules:
			c.Why = "not upgraded"
		case slices.Contains(sum.Convicted, m.Name):
			c.Why = "convicted"
		default:
			c.Why = "not voting with the others"
		}
		r.Controllers = append(r.Controllers, c)
	}
	return r
}

func mirrorsOf(members []health.Member, f int, rules evidence.Rules) []MirrorReadiness {
	type sighting struct {
		reader string
		rules  evidence.Rules
		// host is empty for any, since controllers in different sites may see different addresses.
		host string
	}
	witnesses := map[sighting]int{}
	for _, m := range members {
		own := map[sighting]bool{}
		for _, s := range m.Status.GetFollowers() {
			own[sighting{s.Reader, health.Rules(s.KnownRules), ""}], own[sighting{s.Reader, health.Rules(s.KnownRules), s.Host}] = true, true
		}
		for s := range own {
			witnesses[s]++
		}
	}
	maps.DeleteFunc(witnesses, func(_ sighting, n int) bool { return n <= f })
	mirrors := []MirrorReadiness{}
	for _, s := range slices.SortedFunc(maps.Keys(witnesses), func(a, b sighting) int {
		return cmp.Or(cmp.Compare(a.rules, b.rules), strings.Compare(a.reader, b.reader), strings.Compare(a.host, b.host))
	}) {
		if s.host == "" {
			mirrors = append(mirrors, MirrorReadiness{s.reader, []string{}, s.rules, s.rules >= rules})
		} else {
			last := &mirrors[len(mirrors)-1]
			last.Hosts = append(last.Hosts, s.host)
		}
	}
	return mirrors
}

// Check objects to finalizing while anyone is not ready, and refuses it if over f controllers are not.
func (r Readiness) Check() error {
	var controllers, mirrors []string
	for _, c := range r.Controllers {
		if !c.Ready {
			controllers = append(controllers, fmt.Sprintf("%s (%s)", c.Name, c.Why))
		}
	}
	if len(controllers) > r.f {
		return Refusal{fmt.Errorf("writes could stop: at most %d of the controllers may be left behind, even with --force, and these are not ready: %s", r.f, strings.Join(controllers, ", "))}
	}
	for _, m := range r.Mirrors {
		if !m.Ready {
			mirrors = append(mirrors, m.String())
		}
	}
	objections := []error{objectTo("old mirror", mirrors, "these mirrors cannot follow rules version %d, and would be stale until they are upgraded: %s", r.rules, some(mirrors, ", "))}
	if len(controllers) > 0 {
		// The harm names nobody, or liars could take turns to be unready, and no --force would cover the next.
		objections = append(objections, objectTo("not ready", []string{"some controllers"},
			"these controllers are not ready for rules version %d, and each counts as failed until it is: %s", r.rules, strings.Join(controllers, ", ")))
	}
	return Together(objections...)
}
