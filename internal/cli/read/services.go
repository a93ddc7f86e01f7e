package read

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
)

func (a app) service() *cobra.Command {
	cmd := &cobra.Command{Use: "service", Short: "Show how the services stand, and write an application's", Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() }}
	cmd.AddCommand(a.serviceStatus(), a.serviceHistory(), a.servicePing(), a.serviceList(), a.serviceWatch(), a.servicePut(), a.serviceApply(), a.serviceRemove())
	return cmd
}

func (a app) serviceStatus() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status [[APPLICATION/]NAME]",
		Short: "Count the services that are carrying, protected or down, and say why any is down or unprotected",
		Args:  cobra.MaximumNArgs(1),
	}
	limit := cmd.Flags().Uint32("limit", lookup.UsualServices, "list at most this many, worst first; up to 10000")
	return a.reading(cmd, func(c call) (report, error) {
		if len(c.args) == 1 {
			s, asOf, err := c.ServiceStatus(c.ctx, c.args[0], c.options...)
			if err != nil {
				return nil, err
			}
			unfiltered, _, err := c.Unfiltered(c.ctx, c.options...)
			if err != nil {
				return nil, err
			}
			return serviceReport{tagOf(asOf), message[*client.ServiceStatus]{s}, unfiltered}, nil
		}
		s, asOf, err := c.Services(c.ctx, max(*limit, 1), c.options...)
		if err != nil {
			return nil, err
		}
		unfiltered, _, err := c.Unfiltered(c.ctx, c.options...)
		if err != nil {
			return nil, err
		}
		unfinalized := len(s.Listed) > 0 && s.Listed[len(s.Listed)-1].Reason == fabric.NotFinalized.Name()
		if *limit == 0 {
			s.Listed, s.Unlisted = nil, s.Unlisted+uint32(len(s.Listed))
		}
		return servicesReport{tagOf(asOf), s.Services, s.Carrying, s.Protected, s.Unprotected, s.Spurs, s.Down, s.Breaches, s.Unknown, messages(s.Listed), s.Unlisted, unfiltered, unfinalized}, nil
	})
}

type servicesReport struct {
	tag
	Services    uint32                           `json:"services"`
	Carrying    uint32                           `json:"carrying"`
	Protected   uint32                           `json:"protected"`
	Unprotected uint32                           `json:"unprotected"`
	Spurs       uint32                           `json:"spurs"`
	Down        uint32                           `json:"down"`
	Breaches    uint32                           `json:"breaches"`
	Unknown     uint32                           `json:"unknown,omitempty"`
	Listed      []message[*client.ServiceStatus] `json:"listed"`
	Unlisted    uint32                           `json:"unlisted"`
	// Unfiltered has the waypoints that have lost a filter.
	Unfiltered []string `json:"unfiltered_waypoints,omitempty"`

	unfinalized bool
}

func (r servicesReport) print(p *printer) {
	r.tag.print(p)
	if r.unfinalized {
		p.line("services %d: %v", r.Services, fabric.NotFinalized)
		return
	}
	counts := fmt.Sprintf("services %d: carrying %d, down %d", r.Services, r.Carrying, r.Down)
	if r.Unknown > 0 {
		counts += fmt.Sprint(", unknown ", r.Unknown)
	}
	p.line("%s", counts)
	if r.Carrying > 0 {
		p.line("of those carrying: protected %d, unprotected %d, on spurs %d", r.Protected, r.Unprotected, r.Spurs)
	}
	if r.Breaches > 0 {
		p.line("IN BREACH: %d still deliver packets by a path that the plan forbids", r.Breaches)
	}
	printUnfiltered(p, r.Unfiltered, 8)
	if printServices(p, r.Listed...); r.Unlisted > 0 && len(r.Listed) > 0 {
		p.line("and %d more; raise --limit, or name a service", r.Unlisted)
	}
}

type serviceReport struct {
	tag
	Service    message[*client.ServiceStatus] `json:"service"`
	Unfiltered []string                       `json:"unfiltered_waypoints,omitempty"`
}

func (r serviceReport) print(p *printer) {
	r.tag.print(p)
	printUnfiltered(p, r.Unfiltered, 8)
	if s := r.Service.of; len(s.Path) > 0 {
		p.line("path: %s", strings.Join(s.Path, " "))
	}
	printServices(p, r.Service)
}

func printServices(p *printer, services ...message[*client.ServiceStatus]) {
	if len(services) == 0 {
		return
	}
	p.row()
	columns := 8
	if slices.ContainsFunc(services, func(s message[*client.ServiceStatus]) bool { return s.of.Application != "" }) {
		columns++
	}
	p.row([]any{"SERVICE", "PREFIX", "FROM", "TO", "STATE", "AT", "PORT", "WHY", "REVISION"}[:columns]...)
	for _, service := range services {
		s := service.of
		p.row([]any{
			path.Join(s.Application, s.Name), client.WithBandwidth(s.Prefix, s.Bandwidth), endText(s.From, s.FromPort, s.FromVlan), endText(s.To, s.ToPort, s.ToVlan),
			s.State, orDash(s.Switch), orDash(s.Port), orDash(s.Why), orDash(s.Revision),
		}[:columns]...)
	}
}

func endText(sw, port string, vlan uint32) string {
	switch {
	case vlan != 0:
		return fmt.Sprintf("%s:%s@%d", sw, port, vlan)
	case port != "":
		return sw + ":" + port
	}
	return sw
}
