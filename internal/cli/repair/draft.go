package repair

import (
	"cmp"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/internal/cli/change"
	"github.com/cairn-sdn/cairn/internal/cli/rescue"
	"github.com/cairn-sdn/cairn/internal/mirror/archive"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/setup/card"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/setup/desk"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
)

func draftCommand(configPath func() string) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "draft DIR [EVIDENCE...]",
		Short: "Draft a recovery from the survivors' evidence",
		Long: `Draft a recovery in the DIR that 'recover begin' made, from the files that 'recover seal' made.
Backups, the folders of mirrors' archives and other desks' receipts may be given too. They
do not count as survivors. This desk's own receipts are always read.`,
		Example: "  cairnctl recover draft recovery *.sealed --remove c1,c2,c3 --add cards/",
		Args:    cobra.MinimumNArgs(2),
	}
	trust := cmd.Flags().String("trust", "", "the operators' own trust `FILE` (default the reader's)")
	remove := cmd.Flags().StringSlice("remove", nil, "the `NAMES` of the controllers that are lost")
	add := cmd.Flags().StringArray("add", nil, "a new controller's card, or a folder of cards (`PATH`; may be repeated)")
	acceptLoss := acceptLossFlag(cmd)
	until := cmd.Flags().Time("loss-until", time.Time{}, []string{time.RFC3339}, "with --accept-loss, give up versions dated up to this `TIME`, such as 2027-01-31T12:00:00Z (default now)")
	life := cmd.Flags().Duration("expires", 24*time.Hour, "how long the order may wait to be signed and applied")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		dir, out := args[0], cmd.OutOrStdout()
		if *life <= 0 {
			return fmt.Errorf("--expires takes a time above 0, not %v", *life)
		}
		name, err := readName(dir)
		if err != nil {
			return err
		}
		if err := config.RefuseExisting(filepath.Join(dir, orderFile)); err != nil {
			return fmt.Errorf("%s already holds an order; delete it only if nobody has signed it or a copy", dir)
		}
		cards, err := card.Read(*add...)
		if err != nil {
			return err
		}
		trusted, err := config.ReadTrustOr(*trust, configPath())
		if err != nil {
			return err
		}
		paths := args[1:]
		if reader, err := config.LoadClient(configPath()); err == nil && reader.Lineage.Cluster() == trusted.Cluster() { // With --trust, there may be no reader.
			paths = slices.Concat(paths, desk.Of(reader).Paths())
		}
		found, err := readEvidence(trusted, paths)
		if err != nil {
			return err
		}
		salvage, err := rescue.Gather(name, trusted, found.backups, found.receipts...)
		if err != nil {
			return err
		}
		roster, err := change.RecoveryRoster(salvage.View.Plan(), *remove, cards.Members)
		if err != nil {
			return err
		}
		salvage.ApplyBy = time.Now().Add(*life)
		order, _, err := salvage.Draft(roster, *acceptLoss, cmp.Or(*until, time.Now()))
		if err != nil {
			describeLost(cmd.ErrOrStderr(), salvage.Lost, salvage.View.Plan())
			return hintAtLoss(err)
		}
		if err := salvage.Source.Save(disk, filepath.Join(dir, viewFile)); err != nil {
			return err
		}
		if err := saveOrder(dir, order); err != nil {
			return err
		}
		for _, doubt := range salvage.Doubts {
			fmt.Fprintf(out, "Saved updates may be lost: %s.\n", doubt)
		}
		if len(salvage.Doubts) == 0 {
			fmt.Fprintf(out, "No saved update is lost, if at most %d of these %d survivors lie or run on an old copy of their disk.\n", salvage.Liars, len(salvage.Survivors))
		}
		describe(out, order, salvage.View.Plan())
		return nil
	}
	return cmd
}

// evidence is what a recovery is drafted from. Backups are by the name that errors give them.
type evidence struct {
	backups  map[string]snapshot.Snapshot
	receipts []desk.Receipt
}

// readEvidence reads archives last, since they hold no trust file, and the others may bring a newer one.
func readEvidence(trusted *cert.Lineage, paths []string) (e evidence, err error) {
	e.backups = map[string]snapshot.Snapshot{}
	var archives []string
	for _, path := range paths {
		switch {
		case isFolder(path):
			archives = append(archives, path)
		case filepath.Ext(path) == desk.Suffix:
			e.receipts = append(e.receipts, desk.Receipt{})
			e.receipts[len(e.receipts)-1], err = desk.Read(path)
		default:
			e.backups[path], err = snapshot.Load(disk, path)
		}
		if err != nil {
			return e, err
		}
	}
	lineages := []*cert.Lineage{trusted}
	for _, name := range slices.Sorted(maps.Keys(e.backups)) {
		lineages = append(lineages, e.backups[name].Lineage)
	}
	for _, r := range e.receipts {
		lineages = append(lineages, r.Lineage)
	}
	newest := slices.MaxFunc(lineages, func(a, b *cert.Lineage) int { return cmp.Compare(a.Roster().Epoch, b.Roster().Epoch) })
	for _, path := range archives {
		head, err := archive.Newest(disk, path, newest)
		if err != nil {
			return e, fmt.Errorf("%w; if its mirror has followed a change of controllers, pass the mirror's trust file as --trust", err)
		} else if head.View == nil {
			return e, fmt.Errorf("%s holds no archive", path)
		}
		e.backups[path] = snapshot.Snapshot{State: durable.State{Head: head, Lineage: newest.Until(head.Header.Epoch)}}
	}
	return e, nil
}
