package read

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/process/opaque"
	"github.com/cairn-sdn/cairn/internal/query/health"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

type statusReport struct {
	tag
	Cluster string `json:"cluster"`
	Epoch   uint64 `json:"epoch"`
	Quorum  int    `json:"quorum"`
	// Leader and Term are what f+1 controllers agree on, if they do.
	Leader string `json:"leader"`
	Term   uint64 `json:"term"`
	// Spare is how many more controllers may fail before writes stop. It is negative if too many have, or are out of reach.
	Spare int `json:"spare"`
	// SpareKnown is false if those out of reach may make up a quorum.
	SpareKnown  bool     `json:"spare_known"`
	FatalSites  []string `json:"fatal_sites"`
	Convicted   []string `json:"convicted"`
	Quarantined uint32   `json:"quarantined_links"`
	Silent      uint32   `json:"silent_switches"`
	// SilentNames may be only some of them.
	SilentNames    []string `json:"silent_switch_names"`
	Contested      uint32   `json:"contested_switches"`
	ContestedNames []string `json:"contested_switch_names"`
	// Cuts are the pairs of voting controllers that are out of touch. Spare counts at most one of each.
	Cuts [][2]string `json:"cuts"`
	// Unfiltered has the waypoints that have no filter.
	Unfiltered []string `json:"unfiltered_waypoints"`
	// Drains are those in force, the first to end first. They are null if they could not be read.
	Drains      []drainReport      `json:"drains"`
	Controllers []controllerReport `json:"controllers"`
}

type drainReport struct {
	Switch           string    `json:"switch"`
	Port             string    `json:"port"`
	Until            time.Time `json:"until"`
	RemainingSeconds int64     `json:"remaining_seconds"`
	Reason           string    `json:"reason"`
}

// controllerReport is a controller's own account, unless its peers miss its votes.
type controllerReport struct {
	Name    string `json:"name"`
	Site    string `json:"site"`
	Address string `json:"address"`
	Release string `json:"release"`
	Phase   string `json:"phase"`
	Why     string `json:"why"`
	Version uint64 `json:"version"`
	Stale   bool   `json:"stale"`
	Term    uint64 `json:"term"`
	Leader  string `json:"leader"`
	Pending uint32 `json:"pending"`
}

const unreachable = "unreachable"

// status takes no time, since the controllers can say only how they are now.
func (a app) status() *cobra.Command {
	return a.versioned(&cobra.Command{
		Use:   "status",
		Short: "Show the newest version, and how each controller is doing",
		Long: `Status shows the newest certified version, whether it is fresh, who is convicted, how
many more failures the cluster can take, the silent switches, the waypoints that have no
filter, and the drains with their ends.
Each row of the controllers' table is that controller's own word, unless more than f of the
others say that its votes do not reach them.`,
		Args: cobra.NoArgs,
	}, new(moment), func(c call) (report, error) {
		var controllers []client.Controller
		var asking sync.WaitGroup
		known := c.Membership().Epoch
		asking.Go(func() { controllers = c.Controllers(c.ctx) })
		var drains []drainReport
		var unfiltered []string
		var drainsErr, filtersErr error
		asking.Go(func() { unfiltered, _, filtersErr = c.Unfiltered(c.ctx, c.options...) })
		asking.Go(func() { drains, drainsErr = c.drains() })
		accusations, asOf, err := c.Accusations(c.ctx, c.options...)
		asking.Wait()
		m := c.Membership()
		if m.Epoch != known {
			controllers = c.Controllers(c.ctx)
		}
		r := statusReport{tag: tagOf(asOf), Cluster: m.Cluster, Epoch: m.Epoch, Quorum: m.Quorum, Drains: drains, Unfiltered: unfiltered}
		r.Stale = r.Stale || err != nil
		var members []health.Member
		for _, c := range controllers {
			members = append(members, health.Member{ID: ident.Member(c.Member), Name: c.Name, Site: c.Site, Status: c.Status})
		}
		sum := health.Sum(members, accusations, m.F, m.Quorum)
		for i, c := range controllers {
			phase, why := sum.State(members[i])
			r.Controllers = append(r.Controllers, describeController(c, phase, why))
		}
		r.FatalSites, r.Cuts, r.Silent, r.SilentNames = sum.FatalSites, sum.Cuts, sum.Silent, sum.SilentNames
		r.Contested, r.ContestedNames = sum.Contested, sum.ContestedNames
		r.Leader, r.Term, r.Spare, r.Convicted, r.Quarantined = sum.Leader, sum.Term, sum.Well-m.Quorum, sum.Convicted, sum.Quarantined
		r.SpareKnown = health.Known(members, sum.Well, m.Quorum)
		return r, cmp.Or(err, drainsErr, filtersErr)
	})
}

// drains fetches the plan, which is large, only if its head has a drain in force.
func (c call) drains() ([]drainReport, error) {
	head, asOf, err := c.PlanHead(c.ctx, c.options...)
	if err != nil {
		return nil, err
	}
	drains := []drainReport{}
	if !slices.ContainsFunc(opaque.Open(head).Drains, func(d plan.Drain) bool { return d.Holds(asOf.Time.UnixMicro()) }) {
		return drains, nil
	}
	p, asOf, err := c.Plan(c.ctx, c.options...)
	if err != nil {
		return nil, err
	}
	for _, d := range p.Drains() {
		if d.Until.After(asOf.Time) {
			drains = append(drains, drainReport{d.Switch, d.Port, d.Until.UTC(), d.Until.Unix() - asOf.Time.Unix(), d.Reason})
		}
	}
	slices.SortStableFunc(drains, func(a, b drainReport) int { return a.Until.Compare(b.Until) })
	return drains, nil
}

func describeController(c client.Controller, phase, why string) controllerReport {
	s := c.Status
	if s == nil {
		return controllerReport{Name: c.Name, Site: c.Site, Address: c.Address, Phase: unreachable, Why: c.Err.Error(), Stale: true}
	}
	return controllerReport{c.Name, c.Site, c.Address, fmt.Sprintf("%.64s", s.Release), phase, why, s.Version, s.Stale, s.Term, s.Leader, s.Pending}
}

// rejoining names the controllers that say that they have lost their memory.
func (r statusReport) rejoining() (names []string) {
	for _, c := range r.Controllers {
		if c.Phase == health.Rejoining {
			names = append(names, c.Name)
		}
	}
	return names
}

func (r statusReport) print(p *printer) {
	if r.Version > 0 {
		r.tag.print(p)
	}
	p.line("cluster %.12s, epoch %d, term %d, leader %s", r.Cluster, r.Epoch, r.Term, cmp.Or(r.Leader, "unknown"))
	margin := fmt.Sprintf("%d more may fail", r.Spare)
	if !r.SpareKnown {
		margin = "NOT KNOWN from here, as those out of reach may be at work"
	} else if r.Spare < 0 {
		margin = "TOO FEW"
	}
	p.line("%d of %d controllers are fresh, voting and unconvicted; writes need %d: %s", r.Spare+r.Quorum, len(r.Controllers), r.Quorum, margin)
	if len(r.FatalSites) > 0 && r.Spare >= 0 {
		p.line("writes stop if this site is lost: %s", strings.Join(r.FatalSites, " or "))
	}
	troubles := health.Troubles{
		Controllers: len(r.Controllers), Quorum: r.Quorum, Rejoining: r.rejoining(), Convicted: r.Convicted, Cuts: r.Cuts, Quarantined: r.Quarantined,
		Silent: r.Silent, SilentNames: r.SilentNames, Contested: r.Contested, ContestedNames: r.ContestedNames, Unfiltered: r.Unfiltered,
	}
	for _, warning := range troubles.Warnings() {
		p.line("%s", warning)
	}
	p.row()
	p.row("CONTROLLER", "SITE", "RELEASE", "VERSION", "TERM", "PENDING", "STATE")
	for _, c := range r.Controllers {
		state := c.Phase
		if c.Stale && c.Phase != unreachable {
			state += ", stale"
		}
		if c.Why != "" {
			state += ": " + c.Why
		}
		p.row(c.Name, c.Site, orDash(c.Release), orDash(c.Version), orDash(c.Term), c.Pending, state)
	}
	if len(r.Drains) > 0 {
		p.row()
		p.row("DRAINED", "PORT", "ENDS", "IN", "REASON")
	}
	for _, d := range r.Drains {
		p.row(d.Switch, cmp.Or(d.Port, "all"), d.Until.Format(time.RFC3339), hoursAndMinutes(d.RemainingSeconds), orDash(d.Reason))
	}
}

func hoursAndMinutes(seconds int64) string {
	return fmt.Sprintf("%dh%02dm", seconds/3600, seconds/60%60)
}
