package operate

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/internal/cli/change"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// planName is the same for two plans that differ only in their drains.
func planName(p *plan.Plan) string { return p.Content().String() }

func exportFolder(dir string, p *plan.Plan, n *netfile.Network) error {
	for _, s := range n.Switches {
		if id, _ := p.Named(s.Name); p.Switch(id).Revoked {
			n.MarkRevoked(s.Name)
		}
	}
	if err := recordOrigin(dir, p, n); err != nil {
		return err
	}
	return netfile.Write(dir, n)
}

func recordOrigin(dir string, p *plan.Plan, n *netfile.Network) error {
	origin := filepath.Join(dir, netfile.OriginDir)
	if err := netfile.Write(origin, n); err != nil {
		return err
	}
	return config.ReplaceFile(netfile.OriginStamp(dir), fmt.Appendln(nil, planName(p), p.Head().Base.Serial))
}

// readNetwork reads a folder, and names the columns that it passes over.
func readNetwork(cmd *cobra.Command, dir string) (*netfile.Network, error) {
	n, err := netfile.Read(dir)
	if err != nil || len(n.Unread) == 0 {
		return n, err
	}
	var columns []string
	for _, c := range n.Unread {
		columns = append(columns, c.String())
	}
	cmd.PrintErrf("Not read: the columns %s.\n", strings.Join(columns, ", "))
	return n, nil
}

// setNetwork drafts the network in dir. It returns a check, for when the draft is complete, that objects
// if the folder is behind the plan, and otherwise counts it as an export of that plan from now on.
//
// It keeps the policies and services if the folder has no file for them, and the ducts and capacities if it has no such column.
// A freshly imported folder has none, and must not take every firewall out of the routes.
func setNetwork(cmd *cobra.Command, d *change.Draft, base *plan.Plan, dir string) (check func() error, err error) {
	if dir == "" {
		return func() error { return nil }, nil
	}
	n, err := readNetwork(cmd, dir)
	if err != nil {
		return nil, err
	}
	present := base.Network()
	if !exists(filepath.Join(dir, netfile.PoliciesFile)) {
		n.Policies = present.Policies
	}
	if !exists(filepath.Join(dir, netfile.ServicesFile)) {
		n.Services = present.Services
	}
	for i := range n.Links {
		l, was := &n.Links[i], change.Planned(base, n.Links[i])
		if !n.HasDucts {
			l.Ducts = was.Ducts
		}
		if !n.HasCapacities {
			l.Capacity = was.Capacity
		}
	}
	d.SetNetwork(n)
	rows := change.Together(change.CheckFloors(present, n), change.CheckColumns(n), change.CheckEmptied(present, n))

	origin := filepath.Join(dir, netfile.OriginDir)
	stamp, err := os.ReadFile(netfile.OriginStamp(dir))
	name, number, _ := strings.Cut(strings.TrimSpace(string(stamp)), " ")
	var undoing, redoing error
	followed := func() {}
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return nil, err
	case name == planName(base):
		return func() error { return rows }, nil
	default:
		exported, err := netfile.Read(origin)
		if err != nil {
			return nil, err
		}
		undoing = change.CheckUndoing(exported, present, n)
		if serial, _ := strconv.ParseUint(number, 10, 64); base.Head().Base.Serial > serial+1 { // With no number, it may be as old as the cluster.
			redoing = change.CheckRedoing(present, n)
		}
		// If this cannot be written, later drafts from the folder are only refused sooner.
		followed = func() { _ = recordOrigin(dir, base, base.Network()) }
	}
	return func() error {
		const again = "Export it again, and repeat your edits there"
		lifting := d.CheckPolicies()
		if undoing != nil {
			undoing = fmt.Errorf("the plan has changed since %s was exported, and %w. %s", dir, undoing, again)
		}
		if lifting != nil {
			lifting = fmt.Errorf("%s is not an export of the present plan, and %w. Edit a new export, or give that change its own flag", dir, lifting)
		}
		if redoing != nil {
			redoing = fmt.Errorf("the plan has changed more than once since %s was exported, and %w. %s", dir, redoing, again)
		}
		err := change.Together(undoing, lifting, redoing, rows)
		if err == nil {
			followed()
		}
		return err
	}, nil
}
