package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// loadBridge reads the configuration of an agent that has bridges.
func loadBridge(path string) (*config.Agent, ovs.Switch, error) {
	conf, err := config.LoadAgent(path)
	if err != nil {
		return nil, ovs.Switch{}, err
	} else if conf.Router {
		return nil, ovs.Switch{}, fmt.Errorf(`%s has driver = "linux", and this command is for Open vSwitch`, path)
	}
	return conf, ovs.Config{Socket: conf.Socket, Database: conf.Database}.Switch(), nil
}

// onSwitch makes a command's action from one that needs the switch.
func onSwitch(path *string, do func(cmd *cobra.Command, sw ovs.Switch, args []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		_, sw, err := loadBridge(*path)
		if err != nil {
			return err
		}
		return do(cmd, sw, args)
	}
}

func portCommand(path *string) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "port",
		Short: "Give ports to Cairn's bridge, list them, and take them back",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(adoptCommand(path), releaseCommand(path), listCommand(path), shieldCommand(path))
	return cmd
}

func adoptCommand(path *string) *cobra.Command {
	var use ovs.Use
	cmd := &cobra.Command{
		Use:     "adopt PORT...",
		Short:   "Move devices, or ports of your bridge, into Cairn's bridge, or change the settings of adopted ports",
		Long:    "Move devices, or ports of your bridge, into Cairn's bridge. A port that is adopted already keeps each setting whose flag is not given.",
		Example: "  cairn-agent port adopt eth1 eth2 --role link\n  cairn-agent port adopt eth5 --role tenant --filtered --shared 0,99",
		Args:    cobra.MinimumNArgs(1),
	}
	cmd.Flags().StringVar((*string)(&use.Role), "role", "", "the ports' `ROLE`: link, tenant, appliance, to-appliance or from-appliance")
	cmd.Flags().BoolVar(&use.Filtered, "filtered", false, "send a tenant's packets through the ingress filter, or an appliance's through the waypoint's")
	cmd.Flags().BoolVar(&use.Twin, "twin", false, "let your bridge use a link too, by the port PORT-twin")
	shared := cmd.Flags().StringSlice("shared", nil, "leave these `VLANS` of a tenant's port to your bridge, by the port PORT-twin; 0 means untagged")
	_ = cmd.MarkFlagRequired("role") // It exists.
	cmd.RunE = onSwitch(path, func(cmd *cobra.Command, sw ovs.Switch, names []string) error {
		for _, text := range *shared {
			vlan, err := strconv.ParseUint(text, 10, 16)
			if err != nil {
				return fmt.Errorf("--shared takes numbers of VLANs, such as 0,99, and not %q", text)
			}
			use.Shared = append(use.Shared, segment.VLAN(vlan))
		}
		slices.Sort(use.Shared)
		use.Shared = slices.Compact(use.Shared)
		found, err := sw.Layout(cmd.Context())
		if err != nil {
			return err
		} else if err := ovs.RefuseUnmoved(cmd.Context(), sw, found); err != nil {
			return err
		}
		uses, given := map[string]ovs.Use{}, cmd.Flags().Changed
		for _, name := range names {
			next, was := use, found.Ports[name]
			if was.Role == use.Role { // Else a port that is plugged in again would lose its filter by a slip.
				next.Filtered, next.Twin = use.Filtered || was.Filtered && !given("filtered"), use.Twin || was.Twin && !given("twin")
				if !given("shared") {
					next.Shared = was.Shared
				}
			}
			uses[name] = next
		}
		return sw.AdoptAll(cmd.Context(), uses)
	})
	return cmd
}

func releaseCommand(path *string) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "release [PORT...]",
		Short:   "Take ports out of Cairn's bridge, and leave their devices in no bridge",
		Example: "  cairn-agent port release eth5\n  cairn-agent port release eth7 eth8 --no-appliance",
	}
	forgo := cmd.Flags().Bool("no-appliance", false, "leave the waypoint to its filter alone; otherwise it drops all until its appliance has ports again")
	cmd.RunE = onSwitch(path, func(cmd *cobra.Command, sw ovs.Switch, names []string) error {
		if len(names) == 0 && !*forgo {
			return errors.New("name the ports to release")
		}
		found, err := sw.Layout(cmd.Context())
		if err != nil {
			return err
		}
		for _, name := range names {
			if _, adopted := found.Ports[name]; !adopted {
				return fmt.Errorf("the port %s is not adopted, so none was released", name)
			}
		}
		for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
			if err := sw.Release(cmd.Context(), name); err != nil {
				return err
			}
		}
		if *forgo {
			return sw.ForgoAppliance(cmd.Context())
		}
		return warnOfAppliance(cmd, sw)
	})
	return cmd
}

func shieldCommand(path *string) *cobra.Command {
	return &cobra.Command{
		Use:     "shield",
		Short:   "Keep this machine's own Linux off the adopted ports, at a boot, before the agent starts",
		Long:    "Keep this machine's own Linux off the adopted ports. Run it at each boot, after ovsdb-server has started and before the devices come up. 'port adopt' and the agent do the same.",
		Example: "  cairn-agent port shield",
		Args:    cobra.NoArgs,
		RunE:    onSwitch(path, func(cmd *cobra.Command, sw ovs.Switch, _ []string) error { return sw.ShieldAtBoot(cmd.Context()) }),
	}
}

func warnOfAppliance(cmd *cobra.Command, sw ovs.Switch) error {
	found, err := sw.Layout(cmd.Context())
	if err != nil {
		return err
	}
	sends, receives := false, false
	for _, p := range found.Ports {
		sends, receives = sends || p.Role.Sends(), receives || p.Role.Receives()
	}
	if found.Appliance && (!sends || !receives) {
		cmd.PrintErrln("The waypoint drops all until its appliance has ports both ways. To do without one, run 'cairn-agent port release --no-appliance'.")
	}
	return nil
}

// portJSON is a port, as the commands print it.
type portJSON struct {
	Name     string         `json:"name"`
	Role     ovs.Role       `json:"role"`
	Filtered bool           `json:"filtered"`
	Shared   []segment.VLAN `json:"shared"`
	// Twin is the name of its twin, if it has one.
	Twin string `json:"twin"`
	// Source is the address by which the ingress filter knows a tenant's port.
	Source string `json:"filter_source"`
	// Number is 0 while the bridge lacks the very port that was adopted.
	Number uint32 `json:"number"`
}

func describePort(name string, use ovs.Use) portJSON {
	p := portJSON{Name: name, Role: use.Role, Filtered: use.Filtered, Shared: append([]segment.VLAN{}, use.Shared...)}
	if use.Twin || len(use.Shared) > 0 {
		p.Twin = ovs.TwinName(name)
	}
	if use.Role == ovs.Tenant {
		p.Source = ovs.SourceAtFilter(name).String()
	}
	return p
}

func listCommand(path *string) *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the adopted ports", Example: "  cairn-agent port list --json", Args: cobra.NoArgs}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.RunE = onSwitch(path, func(cmd *cobra.Command, sw ovs.Switch, _ []string) error {
		found, err := sw.Layout(cmd.Context())
		if err != nil {
			return err
		}
		ports := []portJSON{}
		for _, name := range slices.Sorted(maps.Keys(found.Ports)) {
			p := describePort(name, found.Ports[name].Use)
			p.Number = uint32(found.Ports[name].Number)
			ports = append(ports, p)
		}
		if *asJSON {
			return printJSON(cmd.OutOrStdout(), map[string]any{"ports": ports, "appliance": found.Appliance, "hand_over_filtered": found.HandoverFiltered, "hand_over_filter_source": ovs.SourceAtFilter("").String()})
		}
		return cmp.Or(printPorts(cmd.OutOrStdout(), ports, found.HandoverFiltered, true), warnOfAppliance(cmd, sw))
	})
	return cmd
}

func printJSON(w io.Writer, value any) error {
	out := json.NewEncoder(w)
	out.SetIndent("", "  ")
	return out.Encode(value)
}

// printPorts ends with the hand-over, which every switch has.
func printPorts(w io.Writer, ports []portJSON, handoverFiltered, numbers bool) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	row := func(cells ...string) {
		if !numbers {
			cells = cells[:len(cells)-1]
		}
		fmt.Fprintln(table, strings.Join(cells, "\t"))
	}
	yes := map[bool]string{true: "yes", false: "no"}
	row("PORT", "ROLE", "FILTERED", "SOURCE IN FILTER", "TWIN", "SHARED VLANS", "NUMBER")
	for _, p := range ports {
		number := "missing: adopt it again"
		if p.Number != 0 {
			number = fmt.Sprint(p.Number)
		}
		shared := strings.Join(strings.Fields(strings.Trim(fmt.Sprint(p.Shared), "[]")), ",")
		row(p.Name, string(p.Role), yes[p.Filtered], cmp.Or(p.Source, "-"), cmp.Or(p.Twin, "-"), cmp.Or(shared, "-"), number)
	}
	row(ovs.HandoverPort, "hand-over", yes[handoverFiltered], ovs.SourceAtFilter("").String(), "-", "-", "-")
	return table.Flush()
}

func handOverCommand(path *string) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "hand-over",
		Short:   "Say whether what your bridge sends to " + ovs.HandoverPort + " goes through the ingress filter",
		Example: "  cairn-agent hand-over --filtered=true",
		Args:    cobra.NoArgs,
	}
	filtered := cmd.Flags().Bool("filtered", false, "true or false")
	_ = cmd.MarkFlagRequired("filtered") // It exists.
	cmd.RunE = onSwitch(path, func(cmd *cobra.Command, sw ovs.Switch, _ []string) error {
		return sw.FilterHandover(cmd.Context(), *filtered)
	})
	return cmd
}
