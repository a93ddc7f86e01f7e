package operate

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/cli/change"
	"github.com/cairn-sdn/cairn/internal/setup/placement"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// summary is a plan less its lists of switches, links and services.
type summary struct {
	Cluster     string        `json:"cluster"`
	Epoch       uint64        `json:"epoch"`
	Changes     uint64        `json:"changes"`
	Controllers []controller  `json:"controllers"`
	F           int           `json:"f"`
	Quorum      int           `json:"quorum"`
	FatalSites  []string      `json:"fatal_sites"`
	Operators   []string      `json:"operators"`
	Threshold   int           `json:"threshold"`
	Access      []listedKey   `json:"access"`
	LatencyMS   int64         `json:"latency_ms"`
	Rate        int           `json:"rate"`
	RoundTripMS int64         `json:"round_trip_ms,omitempty"`
	Switches    int           `json:"switches"`
	Revoked     []string      `json:"revoked"`
	Links       int           `json:"links"`
	Policies    int           `json:"policies"`
	Services    int           `json:"services"`
	Drains      []drain       `json:"drains"`
	PolicyList  []policy      `json:"policy_list"`
	Uncovered   []plan.Region `json:"uncovered_regions"`
	Grants      []grant       `json:"applications,omitempty"`

	plan *plan.Plan
}

type controller struct {
	Name   string `json:"name"`
	Site   string `json:"site"`
	Peer   string `json:"peer"`
	Switch string `json:"switch"`
	API    string `json:"api"`
	Key    string `json:"key"`
}

type listedKey struct {
	Role string `json:"role"`
	Name string `json:"name"`
	Key  string `json:"key"`
}

type grant struct {
	Name    string `json:"name"`
	Key     string `json:"key"`
	Terms   string `json:"terms"`
	Revoked bool   `json:"revoked"`
}

type policy struct {
	From string    `json:"from_region"`
	To   string    `json:"to_region"`
	Via  plan.Role `json:"via_role"`
}

type drain struct {
	Switch string    `json:"switch"`
	Port   string    `json:"port"`
	Until  time.Time `json:"until"`
	Reason string    `json:"reason"`

	text string
}

// summarize lists the drains that hold at now.
func summarize(p *plan.Plan, now time.Time) summary {
	r, head := p.Roster(), p.Head()
	s := summary{
		Cluster: p.Cluster().String(), Epoch: r.Epoch, Changes: head.Latest.Serial, F: r.F(), Quorum: r.Quorum(),
		FatalSites: placement.Of(r).Fatal(), Threshold: r.Threshold, LatencyMS: head.Latency.Milliseconds(), Rate: head.Rate, RoundTripMS: head.StatedRoundTrip.Milliseconds(),
		Switches: p.NumSwitches(), Links: p.NumLinks(), Policies: len(p.Policies()), Services: len(p.Services()),
		Revoked: []string{}, Drains: []drain{}, PolicyList: []policy{}, Uncovered: p.Uncovered(), plan: p,
	}
	for _, x := range p.Policies() {
		s.PolicyList = append(s.PolicyList, policy{x.FromRegion, x.ToRegion, x.Via})
	}
	for _, m := range r.Members {
		s.Controllers = append(s.Controllers, controller{m.Name, m.Site, m.PeerAddress, m.SwitchAddress, m.APIAddress, m.Key.Public().String()})
	}
	for _, key := range r.Operators {
		s.Operators = append(s.Operators, key.String())
	}
	for _, role := range []plan.AccessRole{plan.OnCall, plan.Reader} {
		for _, a := range p.Access() {
			if kind, _ := change.AccessText(a); a.Role == role {
				s.Access = append(s.Access, listedKey{kind, a.Name, a.KeyText()})
			}
		}
	}
	for _, g := range p.Grants() {
		s.Grants = append(s.Grants, grant{g.Name, g.Key(g.Generation).Public().String(), plan.Terms(g.Wire()), g.Revoked})
	}
	for id := range ident.Switch(p.NumSwitches()) {
		if sw := p.Switch(id); sw.Revoked {
			s.Revoked = append(s.Revoked, sw.Name)
		}
	}
	for _, d := range p.Drains() {
		if d.Holds(now.UnixMicro()) {
			s.Drains = append(s.Drains, drain{p.Switch(d.Switch).Name, d.Port, d.End().UTC(), d.Reason, p.DrainText(d)})
		}
	}
	return s
}

func (s summary) print(line printer) {
	line("cluster %s", s.Cluster)
	line("epoch %d; changes since the founding: %d", s.Epoch, s.Changes)
	line("switches %d, links %d, policies %d, services %d", s.Switches, s.Links, s.Policies, s.Services)
	line("promise %d ms at %d updates a second", s.LatencyMS, s.Rate)
	if s.RoundTripMS > 0 {
		line("round trips of up to %d ms", s.RoundTripMS)
	}
	for _, m := range s.plan.Roster().Members {
		line("controller %s", change.MemberText(m))
	}
	for _, key := range s.Operators {
		line("operator %s", key)
	}
	for _, a := range s.Access {
		line("%s %s, %s", a.Role, a.Name, a.Key)
	}
	for _, g := range s.plan.Grants() {
		line("application %s", change.GrantText(g))
	}
	for _, p := range s.plan.Policies() {
		line("policy %s", change.PolicyText(p))
	}
	for _, r := range s.Uncovered {
		line("region %s", change.UncoveredText(r))
	}
	for _, name := range s.Revoked {
		line("revoked %s", name)
	}
	for _, d := range s.Drains {
		line("drain %s", d.text)
	}
	printMargins(line, s.plan)
}

func printMargins(line printer, p *plan.Plan) {
	r := p.Roster()
	line("%d of %d operators sign a change. %d of %d controllers certify a version, and %d may fail or lie.",
		r.Threshold, len(r.Operators), r.Quorum(), r.N(), r.F())
	line("%v", placement.Of(r))
}
