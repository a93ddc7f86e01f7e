package read

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/cli/provision"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
)

func (a app) serviceApply() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "apply FILE --key KEY",
		Short: "Make an application's services match a file",
		Long: fmt.Sprintf(`Apply compares a services.csv, or standard input for -, with the application's saved services, writes only what differs, and lists that.
Up to %d changes hold or fail together. For more, the file is checked whole, and then saved in parts. It can safely be run again.`, client.MaxOperations),
		Args: cobra.ExactArgs(1),
	}
	w := waitingFlags(cmd)
	prune := cmd.Flags().Bool("prune", false, "remove the services that the file lacks")
	force := cmd.Flags().Bool("force", false, "let --prune take a file with no rows, and remove every service")
	dryRun := cmd.Flags().Bool("dry-run", false, "check the file against the plan and list the changes, but write nothing")
	cmd.MarkFlagsMutuallyExclusive("dry-run", "wait")
	return a.asApplication(cmd, func(c call, key keys.Private[keys.Application]) (report, error) {
		file, err := readPuts(cmd, c.args)
		if err != nil {
			return nil, err
		}
		if *prune && len(file) == 0 && !*force {
			return nil, errors.New("the file has no rows, so --prune would remove every service; nothing was changed. If you mean it, pass --force")
		}
		if *dryRun {
			d, err := file.Compare(c.ctx, c.Client, key.Public(), *prune)
			if err != nil {
				return nil, err
			}
			if err := d.Check(c.ctx); err != nil {
				return nil, err
			}
			return reportOf(d, true), nil
		}
		change, err := file.Prepare(c.ctx, c.Client, key, *prune)
		if err != nil {
			return nil, err
		}
		tally, err := change.Save(c.ctx)
		if err != nil {
			return nil, err
		}
		r := reportOf(change.Difference, false)
		r.Version = tally.Version
		r.InForceAt, err = w.follow(c, file, key, tally)
		return r, err
	})
}

type applyReport struct {
	Created   []string `json:"created"`
	Changed   []string `json:"changed"`
	Removed   []string `json:"removed"`
	Unchanged []string `json:"unchanged"`
	// Kept are saved, and not in the file.
	Kept   []string `json:"kept"`
	DryRun bool     `json:"dry_run,omitempty"`
	// Version is one at which the services matched the file.
	Version   uint64 `json:"version,omitempty"`
	InForceAt uint64 `json:"in_force_at,omitempty"`
}

func reportOf(d *provision.Difference, dryRun bool) applyReport {
	listed := func(names []string) []string { return append([]string{}, names...) }
	return applyReport{Created: listed(d.Created), Changed: listed(d.Changed), Removed: listed(d.Removed), Unchanged: listed(d.Unchanged), Kept: listed(d.Kept), DryRun: dryRun}
}

func (r applyReport) print(p *printer) {
	for i, names := range [][]string{r.Removed, r.Changed, r.Created} {
		for _, name := range names {
			p.line("%c %s", "-~+"[i], name)
		}
	}
	p.line("created %d, changed %d, removed %d, unchanged %d", len(r.Created), len(r.Changed), len(r.Removed), len(r.Unchanged))
	if len(r.Kept) > 0 {
		p.line("kept %d that the file lacks, such as %s; --prune removes them", len(r.Kept), r.Kept[0])
	}
	if r.DryRun {
		p.line("dry run: nothing was written")
	} else {
		p.line("saved at version %d", r.Version)
	}
	if r.InForceAt != 0 {
		p.line("in force by version %d", r.InForceAt)
	}
}
