package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"net/netip"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/internal/setup/movefile"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
)

var errNotFinalized = errors.New("the file was written before the controllers' upgrade was finalized, and until then a moved switch gets no rules; finalize, and write a new one")

func exposure(flows int, bridge string) string {
	return fmt.Sprintf("table 250 of %s also filters what your own flows forward (%d of its flows), and will not after the move: put those checks in table 0, and then add --force", bridge, flows)
}

func moveCommand(path *string) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "move FILE",
		Short:   "Move a switch of an earlier release to Cairn's own bridge, once its agent has stopped",
		Long:    "FILE has the switch's links and services. Write it on a desk, with 'cairnctl upgrade switches'.",
		Example: "  cairn-agent move SWITCH.json --dry-run",
		Args: func(_ *cobra.Command, args []string) error {
			if len(args) != 1 {
				return errors.New("name one file: this switch's, from 'cairnctl upgrade switches'")
			}
			return nil
		},
	}
	removed := cmd.Flags().StringSlice("removed", nil, "the `PREFIXES` of services that the old agent carried, and that FILE rightly lacks")
	dryRun := cmd.Flags().Bool("dry-run", false, "only say what would be done, and which services would not return unaided")
	force := cmd.Flags().Bool("force", false, "move although table 250 stops filtering what your own flows forward")
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		conf, sw, err := loadBridge(*path)
		if err != nil {
			return err
		} else if conf.ReportOnly {
			return fmt.Errorf("%s has report_only = true, and a switch that only reports needs no move", *path)
		}
		unmoved := ovs.Unmoved{Switch: sw, Appliance: ovs.Filter(conf.Filter)}
		if unmoved.File, err = movefile.Read(args[0], conf.Name, conf.Key.Public()); err != nil {
			return err
		} else if !unmoved.File.Finalized && !*dryRun {
			return errNotFinalized
		}
		for _, text := range *removed {
			prefix, err := netip.ParsePrefix(text)
			if err != nil {
				return fmt.Errorf("--removed takes prefixes, and %q is not one", text)
			}
			unmoved.Removed = append(unmoved.Removed, prefix)
		}
		if !*dryRun {
			unlock, err := lockKey(conf.KeyPath, conf.Key)
			if errors.Is(err, errRunning) {
				return errors.New("the switch's agent is running; stop it first, as with 'systemctl stop cairn-agent'")
			} else if err != nil {
				return err
			}
			defer unlock()
		}
		m, err := ovs.PrepareMove(cmd.Context(), unmoved)
		if err != nil {
			return err
		}
		if !*dryRun {
			if m.Exposed > 0 && !*force {
				return fmt.Errorf("%s; nothing has changed", exposure(m.Exposed, m.Operator))
			}
			if err := m.Apply(cmd.Context()); err != nil {
				return fmt.Errorf("%w; put that right, and run this command again", err)
			}
		}
		report := describeMove(m, *dryRun, unmoved.File.Finalized)
		if *asJSON {
			return printJSON(cmd.OutOrStdout(), report)
		}
		return report.print(cmd.OutOrStdout())
	}
	return cmd
}

type moveReport struct {
	DryRun    bool       `json:"dry_run"`
	Finalized bool       `json:"finalized"`
	Done      bool       `json:"already_moved"`
	Bridge    string     `json:"bridge"`
	Ports     []portJSON `json:"ports"`
	Unplugged []string   `json:"unplugged_links"`
	OldFlows  int        `json:"old_flows"`
	// Holds has the prefixes that get a flow which drops.
	Holds     []netip.Prefix    `json:"dropped_prefixes"`
	HandOvers []string          `json:"hand_over_commands"`
	Screens   bool              `json:"ingress_filter"`
	Filters   bool              `json:"waypoint_filter"`
	Exposed   int               `json:"filter_flows_for_own_traffic"`
	Parted    []string          `json:"ports_lost_to_own_flows"`
	Stranded  []strandedService `json:"stranded"`
}

type strandedService struct {
	Service string       `json:"service"`
	Prefix  netip.Prefix `json:"prefix"`
	Needs   string       `json:"needs"`
}

func describeMove(m *ovs.Move, dryRun, finalized bool) moveReport {
	r := moveReport{
		DryRun: dryRun, Finalized: finalized, Done: m.Done, Bridge: m.Operator, Ports: []portJSON{}, Unplugged: append([]string{}, m.Unplugged...),
		OldFlows: m.OldFlows, Holds: append([]netip.Prefix{}, m.Holds...), Screens: m.Screens, Filters: m.Filters, Stranded: []strandedService{}, HandOvers: []string{},
		Exposed: m.Exposed, Parted: append([]string{}, m.Parted...),
	}
	for _, name := range slices.Sorted(maps.Keys(m.Ports)) {
		r.Ports = append(r.Ports, describePort(name, m.Ports[name]))
	}
	for _, p := range m.Holds {
		r.HandOvers = append(r.HandOvers, m.HandOver(p))
	}
	for _, s := range m.Stranded {
		r.Stranded = append(r.Stranded, strandedService{s.Service.Name, s.Service.Prefix, string(s.Needs)})
	}
	return r
}

func (r moveReport) print(w io.Writer) error {
	say := func(holds bool, format string, args ...any) {
		if holds {
			fmt.Fprintf(w, format+"\n", args...)
		}
	}
	say(r.Done, "The switch has been moved before.")
	say(len(r.Ports) > 0, "The move takes these ports from %s into the bridge %s:\n", r.Bridge, ovs.Bridge)
	if len(r.Ports) > 0 {
		if err := printPorts(w, r.Ports, r.Screens, false); err != nil {
			return err
		}
		say(true, "")
	}
	say(r.OldFlows > 0, "It deletes %d flows of the old agent from %s, and none of yours.", r.OldFlows, r.Bridge)
	for i, p := range r.Holds {
		say(true, "It adds a flow to %s that drops the packets for %s. To hand them to their service, then run:\n  %s", r.Bridge, p, r.HandOvers[i])
	}
	for _, port := range r.Unplugged {
		say(true, "The plan has a link at %s, which %s lacks. Adopt that port when it is there.", port, r.Bridge)
	}
	say(len(r.Parted) > 0, "Your flows can no longer use %s, even to answer ARP. Give the hosts there static neighbours, or share a VLAN that no service has.", strings.Join(r.Parted, ", "))
	say(r.Screens, "The ingress filter drops all packets until you write it in the bridge %s.", ovs.IngressBridge)
	say(r.Filters, "The waypoint drops all packets until you write its filter in the bridge %s.", ovs.WaypointBridge)
	say(len(r.Stranded) == 0, "Its services return unaided, once the other switches of their paths are moved.")
	say(len(r.Stranded) > 0, "\nThese services do not return unaided:")
	for _, s := range r.Stranded {
		say(true, "  %s (%s) needs %s", s.Service, netfile.Service{Prefix: s.Prefix, Line: !s.Prefix.IsValid()}.Carries(), s.Needs)
	}
	say(r.DryRun && r.Exposed > 0, "\nIt will be refused, since %s.", exposure(r.Exposed, r.Bridge))
	say(!r.Finalized, "\nIt cannot be made yet: %v.", errNotFinalized)
	say(r.DryRun, "\nThis was a dry run. Nothing has changed.")
	say(!r.DryRun, "\nThe switch is moved. Now start its agent.")
	return nil
}
