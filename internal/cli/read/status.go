package read

import (
	"cmp"
	"fmt"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/health"
)

type statusReport struct {
	tag
	Cluster string `json:"cluster"`
	Epoch   uint64 `json:"epoch"`
	Quorum  int    `json:"quorum"`
	// Leader and Term are what f+1 controllers agree on, if they do.
	Leader string `json:"leader"`
	Term   uint64 `json:"term"`
	// Spare is how many more controllers may fail before writes stop. It is negative if too many have.
	Spare       int                `json:"spare"`
	FatalSites  []string           `json:"fatal_sites"`
	Convicted   []string           `json:"convicted"`
	Quarantined uint32             `json:"quarantined_links"`
	Silent      uint32             `json:"silent_switches"`
	Controllers []controllerReport `json:"controllers"`
}

// controllerReport is a controller's own account, unless its peers miss its votes.
type controllerReport struct {
	Name    string `json:"name"`
	Site    string `json:"site"`
	Address string `json:"address"`
	Phase   string `json:"phase"`
	Why     string `json:"why"`
	Version uint64 `json:"version"`
	Stale   bool   `json:"stale"`
	Term    uint64 `json:"term"`
	Leader  string `json:"leader"`
	Pending uint32 `json:"pending"`
}

const unreachable = "unreachable"

func (a app) status() *cobra.Command {
	return a.reading(&cobra.Command{
		Use:   "status",
		Short: "Show the newest version, and how each controller is doing",
		Long: `Status shows the newest certified version, whether it is fresh, who is convicted and how
many more failures the cluster can take. Each row of the table is that controller's own word,
unless more than f of the others say that its votes do not reach them.`,
		Args: cobra.NoArgs,
	}, func(c call) (report, error) {
		var controllers []client.Controller
		var asking sync.WaitGroup
		known := c.Membership().Epoch
		asking.Go(func() { controllers = c.Controllers(c.ctx) })
		accusations, asOf, err := c.Accusations(c.ctx, c.options...)
		asking.Wait()
		m := c.Membership()
		if m.Epoch != known {
			controllers = c.Controllers(c.ctx)
		}
		r := statusReport{tag: tagOf(asOf), Cluster: m.Cluster, Epoch: m.Epoch, Quorum: m.Quorum}
		r.Stale = r.Stale || err != nil
		var members []health.Member
		for _, c := range controllers {
			members = append(members, health.Member{Name: c.Name, Site: c.Site, Status: c.Status})
		}
		sum := health.Sum(members, accusations, m.F, m.Quorum)
		for i, c := range controllers {
			phase, why := sum.State(members[i])
			r.Controllers = append(r.Controllers, describeController(c, phase, why))
		}
		r.FatalSites, r.Silent = sum.FatalSites, sum.Silent
		r.Leader, r.Term, r.Spare, r.Convicted, r.Quarantined = sum.Leader, sum.Term, sum.Well-m.Quorum, sum.Convicted, sum.Quarantined
		return r, err
	})
}

func describeController(c client.Controller, phase, why string) controllerReport {
	s := c.Status
	if s == nil {
		return controllerReport{Name: c.Name, Site: c.Site, Address: c.Address, Phase: unreachable, Why: c.Err.Error(), Stale: true}
	}
	return controllerReport{c.Name, c.Site, c.Address, phase, why, s.Version, s.Stale, s.Term, s.Leader, s.Pending}
}

func (r statusReport) print(p *printer) {
	if r.Version > 0 {
		r.tag.print(p)
	}
	p.line("cluster %.12s, epoch %d, term %d, leader %s", r.Cluster, r.Epoch, r.Term, cmp.Or(r.Leader, "unknown"))
	margin := fmt.Sprintf("%d more may fail", r.Spare)
	if r.Spare < 0 {
		margin = "TOO FEW"
	}
	p.line("%d of %d controllers are fresh, voting and unconvicted; writes need %d: %s", r.Spare+r.Quorum, len(r.Controllers), r.Quorum, margin)
	if len(r.FatalSites) > 0 && r.Spare >= 0 {
		p.line("writes stop if this site is lost: %s", strings.Join(r.FatalSites, " or "))
	}
	if len(r.Convicted) > 0 {
		p.line("CONVICTED: %s (see cairnctl accusations)", strings.Join(r.Convicted, ", "))
	}
	if r.Quarantined > 0 {
		p.line("QUARANTINED links: %d (see cairnctl links)", r.Quarantined)
	}
	if r.Silent > 0 {
		p.line("SILENT switches: %d (see cairnctl links)", r.Silent)
	}
	p.row()
	p.row("CONTROLLER", "SITE", "VERSION", "TERM", "PENDING", "STATE")
	for _, c := range r.Controllers {
		state := c.Phase
		if c.Stale && c.Phase != unreachable {
			state += ", stale"
		}
		if c.Why != "" {
			state += ": " + c.Why
		}
		p.row(c.Name, c.Site, orDash(c.Version), orDash(c.Term), c.Pending, state)
	}
}
