package operate

import (
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/setup/movefile"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
)

type switchesReport struct {
	Folder    string `json:"folder"`
	Switches  int    `json:"switches"`
	Version   uint64 `json:"version"`
	Finalized bool   `json:"finalized"`
}

func (r switchesReport) print(line printer) {
	line("Wrote the switches' files (%d) in %s, from version %d. Copy each to its switch, for 'cairn-agent move FILE'.", r.Switches, r.Folder, r.Version)
	if !r.Finalized {
		line("The upgrade is not finalized, so they serve only for dry runs.")
	}
}

func (connect Connect) upgradeSwitches() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "switches DIR [SWITCH...]",
		Short: "Write the file that 'cairn-agent move' needs, for each switch",
		Long: `Switches makes the folder DIR, with SWITCH.json for each switch that is named, or else for all.
A file has that switch's links and services, and no secret. One from before 'upgrade finalize' serves only for a dry run.`,
		Example: "  cairnctl upgrade switches moves",
		Args:    cobra.MinimumNArgs(1),
	}
	show := reporting(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		dir := args[0]
		if err := config.RefuseExisting(dir); err != nil {
			return err
		}
		cluster, err := connect()
		if err != nil {
			return err
		}
		defer cluster.Close()
		asOf, err := cluster.Hold(cmd.Context(), client.Linearizable())
		if err != nil {
			return err
		}
		defer cluster.Release(asOf.Version)
		p, _, err := cluster.Plan(cmd.Context(), client.At(asOf.Version))
		if err != nil {
			return fmt.Errorf("reading the plan: %w", err)
		}
		written, err := cluster.Written(cmd.Context(), p, client.At(asOf.Version))
		if err != nil {
			return fmt.Errorf("reading the applications' services: %w", err)
		}
		files := movefile.Of(p, written, asOf.Version)
		if names := args[1:]; len(names) > 0 {
			var chosen []movefile.File
			for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
				id, ok := p.Named(name)
				if !ok {
					return fmt.Errorf("the plan has no switch %q", name)
				}
				chosen = append(chosen, files[id])
			}
			files = chosen
		}
		if err := os.Mkdir(dir, 0o700); err != nil {
			return err
		}
		for _, f := range files {
			if err := f.Write(filepath.Join(dir, url.PathEscape(f.Switch)+".json")); err != nil {
				return errors.Join(err, os.RemoveAll(dir))
			}
		}
		return show(switchesReport{dir, len(files), asOf.Version, p.Rules() >= evidence.Rules4})
	}
	return cmd
}
