package console

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/cairn-sdn/cairn/internal/query/health"
	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// state is all that changes on the page. Times are in milliseconds.
type state struct {
	Cluster string `json:"cluster"`
	Epoch   uint64 `json:"epoch"`
	Version uint64 `json:"version"`
	Stale   bool   `json:"stale"`
	Why     string `json:"why"`
	Age     int64  `json:"age"`
	Now     int64  `json:"now"`

	// Known says that enough controllers answer the mirror for Well, Leader and FatalSites to mean something.
	Known       bool         `json:"known"`
	Quorum      int          `json:"quorum"`
	Well        int          `json:"well"`
	Leader      string       `json:"leader"`
	Term        uint64       `json:"term"`
	FatalSites  []string     `json:"fatalSites"`
	Controllers []controller `json:"controllers"`
	Promise     int64        `json:"promise"`
	Latency     latency      `json:"latency"`
	Accusations []accusation `json:"accusations"`
	// Warnings are those of cairnctl status.
	Warnings   []string `json:"warnings"`
	Unfiltered []string `json:"unfiltered"`
	// Drains has those in force, with the first to end first.
	Drains []drain `json:"drains"`

	// Chart is the id of the chart that Links goes with.
	Chart string `json:"chart"`
	Links links  `json:"links"`
}

// controller is a controller's own word, but for Convicted and votes that its peers miss. Phase is empty if it gave none.
type controller struct {
	Name      string `json:"name"`
	Site      string `json:"site"`
	Release   string `json:"release"`
	Phase     string `json:"phase"`
	Why       string `json:"why"`
	Stale     bool   `json:"stale"`
	Version   uint64 `json:"version"`
	Convicted bool   `json:"convicted"`
}

type drain struct {
	Switch ident.Switch `json:"switch"`
	Port   string       `json:"port"`
	Until  int64        `json:"until"`
	Reason string       `json:"reason"`
}

type accusation struct {
	ID         string `json:"id"`
	Controller string `json:"controller"`
	What       string `json:"what"`
	Time       int64  `json:"time"`
	Pardoned   bool   `json:"pardoned"`
	Size       int    `json:"size"`
}

func (c *console) state(ctx context.Context) state {
	c.charts.of(c.Ring.Plan()) // It may take a while, so it comes before freshness is judged.
	said, latency := c.sample(ctx, c.Ring.Lineage().Roster().F())
	fresh, age := c.Ring.Fresh()
	latest, roster := c.Ring.Latest(), c.Ring.Lineage().Roster()
	p := latest.View.Plan()
	s := state{
		Cluster: roster.Cluster.String(), Epoch: roster.Epoch, Stale: !fresh, Age: age.Milliseconds(), Now: said.at.UnixMilli(),
		Quorum: roster.Quorum(), Latency: latency,
		Accusations: []accusation{}, Drains: []drain{}, Links: noLinks(),
	}
	s.Version = latest.View.Version()
	s.Links.fill(latest.View)
	for _, d := range p.Drains() {
		if d.Holds(latest.View.Time()) {
			s.Drains = append(s.Drains, drain{d.Switch, d.Port, d.Until / 1000, d.Reason})
		}
	}
	slices.SortStableFunc(s.Drains, func(a, b drain) int { return cmp.Compare(a.Until, b.Until) })
	promise, _ := p.Promise()
	s.Chart, s.Promise = c.charts.of(p).ID, promise.Milliseconds()
	proven := accusations(latest)
	for _, a := range proven {
		s.Accusations = append(s.Accusations, accusation{ident.Sum(a.Proof).String(), a.Controller, a.What, a.Time.AsTime().UnixMilli(), a.Pardoned, len(a.Proof)})
	}
	var members []health.Member
	for _, m := range roster.Members {
		members = append(members, health.Member{ID: m.ID, Name: m.Name, Site: m.Site, Status: said.statuses[m.Name]})
	}
	if s.Stale {
		s.Why = whyStale(members, s.Version, roster.F(), roster.Quorum())
		if c.Progress != nil && c.Progress().Denied {
			s.Why = "the controllers refuse this mirror's key or release, so it will get no newer version"
		}
	}
	sum := health.Sum(members, proven, roster.F(), roster.Quorum())
	s.Well, s.Leader, s.Term, s.FatalSites = sum.Well, sum.Leader, sum.Term, sum.FatalSites
	s.Known = health.Known(members, sum.Well, s.Quorum)
	troubles := health.Troubles{Controllers: len(members), Quorum: s.Quorum, Convicted: sum.Convicted, Cuts: sum.Cuts}
	noteTroubles(&troubles, latest.View)
	for _, m := range members {
		phase, why := sum.State(m)
		if phase == health.Rejoining {
			troubles.Rejoining = append(troubles.Rejoining, m.Name)
		}
		s.Controllers = append(s.Controllers, controller{
			m.Name, m.Site, fmt.Sprintf("%.64s", m.Status.GetRelease()), fmt.Sprintf("%.24s", phase), fmt.Sprintf("%.200s", why),
			m.Status.GetStale(), m.Status.GetVersion(), slices.Contains(sum.Convicted, m.Name),
		})
	}
	s.Warnings, s.Unfiltered = troubles.Warnings(), append([]string{}, troubles.Unfiltered...)
	return s
}

// noteTroubles takes the network's from the mirror's own view.
func noteTroubles(t *health.Troubles, v *view.View) {
	named := func(switches []ident.Switch) (_ uint32, names []string) {
		for _, sw := range switches {
			names = append(names, v.Plan().Switch(sw).Name)
		}
		return uint32(len(names)), names
	}
	t.Silent, t.SilentNames = named(v.Silent())
	t.Contested, t.ContestedNames = named(v.Contested())
	t.Quarantined, t.Unfiltered = uint32(v.NumQuarantined()), lookup.Unfiltered(v)
}

func accusations(v *versions.Version) []*pb.AccusationInfo {
	return fact.Read(v.View.Tree(), lookup.Accusations()(v.Header.Time)).Value
}

// whyStale gives the reason in plain words. The mirror's log and /readyz have the errors behind it.
//
// The statuses are older than the mirror's verdict, and controllers call themselves fresh for a moment after they
// have lost their quorum. So only a newer version shows that the mirror is behind.
func whyStale(members []health.Member, version uint64, f, quorum int) string {
	switch fresh := count(members, func(s *pb.ServerStatus) bool { return !s.Stale }); {
	case count(members, func(s *pb.ServerStatus) bool { return !s.Stale && s.Version > version }) > f:
		return "this mirror is behind the controllers"
	case !health.Known(members, fresh, quorum):
		return fmt.Sprintf("%d of %d controllers do not answer this mirror", health.Unreached(members), len(members))
	case fresh < quorum:
		return "too few controllers are in touch with a quorum"
	}
	return "the controllers have not confirmed it in time"
}

// count counts among the members that answered.
func count(members []health.Member, counts func(*pb.ServerStatus) bool) (n int) {
	for _, m := range members {
		if m.Status != nil && counts(m.Status) {
			n++
		}
	}
	return n
}
