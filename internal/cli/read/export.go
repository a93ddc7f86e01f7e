package read

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/process/opaque"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/storage/replace"
)

const entriesFile, pathsFile = "entries.csv", "paths.csv"

// fileFormats are the formats that fit one file.
var fileFormats = map[string]func(io.Writer, client.Network, client.AsOf) error{
	"graphml": writeGraphML,
	"rfc8345": writeRFC8345,
}

func (a app) export() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "export csv|graphml|rfc8345 PATH",
		Short: "Export the whole network at one version",
		Long: `Export writes the network, every fact of it proved, in one of these formats:

  csv      a folder with switches.csv, links.csv, policies.csv and flows.csv; entries.csv, with what
           Cairn has installed; and paths.csv, with the switches that each service's packets cross
  graphml  one file, with every link and its state, and the policies
  rfc8345  one file of IETF network topology JSON, with the usable links and the policies

For one file, a PATH of - is standard output.`,
		Example:   "  cairnctl export csv today\n  cairnctl export graphml - > today.graphml",
		Args:      cobra.ExactArgs(2),
		ValidArgs: []string{"csv", "graphml", "rfc8345"},
	}
	force := cmd.Flags().Bool("force", false, "replace files that exist")
	return a.reading(cmd, func(c call) (report, error) {
		format, path := strings.ToLower(c.args[0]), c.args[1]
		targets, err := exportTargets(format, path)
		if err != nil {
			return nil, err
		}
		for _, target := range targets {
			if _, err := os.Lstat(target); err == nil && !*force {
				return nil, fmt.Errorf("%s exists; name another path, or give --force to replace it", target)
			}
		}
		asOf, err := c.Hold(c.ctx, c.options...)
		if err != nil {
			return nil, err
		}
		c.options = append(c.options, client.At(asOf.Version))
		var services []*client.ServiceStatus
		if format == "csv" { // They come first, as their status is cheapest while the version is new.
			if services, err = allServices(c); err != nil {
				return nil, err
			}
		}
		network, _, err := c.Network(c.ctx, c.options...)
		if err != nil {
			return nil, err
		}
		r := writtenReport{tagOf(asOf), fmt.Sprintf("%d switches, %d links and %d policies", len(network.Switches), len(network.Links), len(network.Policies)), path}
		switch {
		case format == "csv":
			err = writeCSV(c, path, network, services)
		case path == "-":
			return nil, cmp.Or(fileFormats[format](c.out, network, asOf), show(c.progress, r, false))
		default:
			err = replace.File(path, func(w io.Writer) error { return fileFormats[format](w, network, asOf) })
		}
		if err != nil {
			return nil, err
		}
		return r, nil
	})
}

// exportTargets returns the files that an export writes.
func exportTargets(format, path string) ([]string, error) {
	switch {
	case format == "csv" && path == "-":
		return nil, fmt.Errorf("a %s export is several files, so it needs a folder", format)
	case format == "csv":
		return []string{
			filepath.Join(path, netfile.SwitchesFile), filepath.Join(path, netfile.LinksFile), filepath.Join(path, netfile.PoliciesFile), filepath.Join(path, netfile.FlowsFile),
			filepath.Join(path, entriesFile), filepath.Join(path, pathsFile),
		}, nil
	case fileFormats[format] == nil:
		return nil, fmt.Errorf("unknown format %q: use csv, graphml or rfc8345", format)
	case path == "-":
		return nil, nil
	}
	return []string{path}, nil
}

// exportedCost is a link's cost or, while it is down, its floor.
func exportedCost(l *client.Link) string { return netfile.FormatUint(cmp.Or(l.Cost, l.Floor)) }

// exportedWhy keeps the mark of quarantine on a link whose two ends have since been revoked. That ends its
// alarm, but whoever reads the export back must still not take it for a part of the plan.
func exportedWhy(l *client.Link) string {
	switch {
	case !l.Up || l.Quarantined:
	case l.Floor == 0:
		return fmt.Sprintf("%v; %s", fact.Unplanned, l.Why)
	case l.Cost < l.Floor:
		return fmt.Sprintf("%v; %s", fact.BelowFloor, l.Why)
	}
	return l.Why
}

func exportedState(l *client.Link) string {
	if l.Up {
		return "up"
	}
	return "down"
}

func degrees(value *float64) string {
	if value == nil {
		return ""
	}
	return netfile.FormatFloat(*value)
}

// writeCSV writes the flows first, as only they can fail to be read.
func writeCSV(c call, dir string, network client.Network, services []*client.ServiceStatus) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	err := replace.File(filepath.Join(dir, netfile.FlowsFile), func(flows io.Writer) error {
		return replace.File(filepath.Join(dir, entriesFile), func(entries io.Writer) error { return writeFlows(c, flows, entries, network) })
	})
	if err != nil {
		return err
	}
	if err := writePaths(c, filepath.Join(dir, pathsFile), services); err != nil {
		return err
	}
	if err := replace.File(filepath.Join(dir, netfile.PoliciesFile), func(w io.Writer) error { return writePolicies(w, network) }); err != nil {
		return err
	}
	columns := []string{"name", "region", "role", "lat", "lon", "revoked", "drained", "silent", "flows_full"}
	err = netfile.WriteTable(filepath.Join(dir, netfile.SwitchesFile), columns, func(t *netfile.TableWriter) {
		for _, s := range network.Switches {
			if s.FlowsFull {
				_, _ = fmt.Fprintf(c.progress, "warning: %s has reached the view's limit on flows, so it may have others that %s lacks\n", s.Name, netfile.FlowsFile)
			}
			t.Row(s.Name, s.Region, s.Role, degrees(s.Lat), degrees(s.Lon), strconv.FormatBool(s.Revoked), strconv.FormatBool(s.Drained), strconv.FormatBool(s.Silent), strconv.FormatBool(s.FlowsFull))
		}
	})
	if err != nil {
		return err
	}
	columns = []string{"a", "a_port", "b", "b_port", "cost", "state", "floor", "usable", "why", "unvouched", "duct", "capacity"}
	return netfile.WriteTable(filepath.Join(dir, netfile.LinksFile), columns, func(t *netfile.TableWriter) {
		for _, l := range network.Links {
			t.Row(l.A, l.APort, l.B, l.BPort, exportedCost(l), exportedState(l), netfile.FormatUint(l.Floor), strconv.FormatBool(l.Usable), exportedWhy(l), strconv.FormatBool(l.Unvouched), l.Ducts, netfile.Rate(l.Capacity).String())
		}
	})
}

func writePolicies(w io.Writer, network client.Network) error {
	t := netfile.NewTableWriter(w, "from_region", "to_region", "via_role")
	for _, p := range network.Policies {
		t.Row(p.FromRegion, p.ToRegion, p.ViaRole)
	}
	return t.Flush()
}

// allServices returns the operators' services, and then each application's.
func allServices(c call) ([]*client.ServiceStatus, error) {
	whole, _, err := c.Plan(c.ctx, c.options...)
	if err != nil {
		return nil, err
	}
	p := opaque.Open(whole)
	var all []*client.ServiceStatus
	if len(p.Services()) > 0 {
		all, _, err = c.PlannedServices(c.ctx, c.options...)
	}
	for _, g := range p.Grants() {
		if err == nil && p.GrantNamed(g.Name) == g {
			var own []*client.ServiceStatus
			own, _, err = c.ListServices(c.ctx, g.Name, c.options...)
			all = append(all, own...)
		}
	}
	return all, err
}

func writePaths(c call, file string, services []*client.ServiceStatus) error {
	if len(services) > 0 && services[0].Reason == fabric.NotFinalized.Name() {
		_, _ = fmt.Fprintf(c.progress, "warning: %s has no paths, since the upgrade is not finalized\n", pathsFile)
	}
	return netfile.WriteTable(file, []string{"name", "path"}, func(t *netfile.TableWriter) {
		for _, s := range services {
			t.Row(path.Join(s.Application, s.Name), strings.Join(s.Path, " "))
		}
	})
}

func writeFlows(c call, flows, entries io.Writer, network client.Network) error {
	const progressEvery = 500_000
	var done, total uint64
	for _, sw := range network.Switches {
		total += uint64(sw.FlowCount)
	}
	t := netfile.NewTableWriter(flows, "switch", "priority", "prefix", "out_port", "table", "in_port", "label", "other_match", "actions")
	installed := netfile.NewTableWriter(entries, "switch", "entry", "service", "match", "actions")
	_, err := c.AllFlows(c.ctx, func(sw string, f *client.Flow) error {
		if f.Entry != "" {
			installed.Row(sw, f.Entry, netfile.FormatUint(f.Service), f.OtherMatch, strings.Join(f.Actions, ","))
		} else {
			t.Row(sw, netfile.FormatUint(f.Priority), f.Prefix, f.OutPort,
				netfile.FormatUint(f.Table), f.InPort, strconv.FormatUint(f.Label, 10), f.OtherMatch, strings.Join(f.Actions, ","))
		}
		if done++; done%progressEvery == 0 {
			_, _ = fmt.Fprintf(c.progress, "%d of %d flows\n", done, total)
		}
		return nil
	}, c.options...)
	return cmp.Or(err, t.Flush(), installed.Flush())
}
