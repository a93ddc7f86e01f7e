package repair

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"path"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/internal/cli/change"
	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/rescue"
	"github.com/cairn-sdn/cairn/internal/setup/card"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/setup/desk"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
)

func draftCommand(configPath func() string) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "draft DIR [EVIDENCE...]",
		Short: "Draft a recovery from the survivors' evidence",
		Long: `Draft a recovery in the new folder DIR. It asks every controller that is not to be removed for its
evidence, which stops none of them. If 'recover begin' made DIR, it asks nobody, and the survivors are
those whose files 'recover seal' made.

Backups, the folders of mirrors' archives and other desks' receipts may be given too. They do not
count as survivors. This desk's own receipts are always read, and the mirror and any other
controller in reach are asked for their newest certificates. A mirror that is named gives its view too.`,
		Example: "  cairnctl recover draft recovery --remove c1,c2,c3 --add cards/",
		Args:    cobra.MinimumNArgs(1),
	}
	trust := cmd.Flags().String("trust", "", "the operators' own trust `FILE` (default the reader's)")
	remove := cmd.Flags().StringSlice("remove", nil, "the `NAMES` of the controllers that are lost")
	add := cmd.Flags().StringArray("add", nil, "a new controller's card, or a folder of cards (`PATH`; may be repeated)")
	acceptLoss := acceptLossFlag(cmd)
	until := cmd.Flags().Time("loss-until", time.Time{}, []string{time.RFC3339}, "with --accept-loss, give up versions dated up to this `TIME`, such as 2027-01-31T12:00:00Z (default now)")
	life := cmd.Flags().Duration("expires", 24*time.Hour, "how long the order may wait to be signed and applied")
	rivals := cmd.Flags().StringArray("supersede", nil, "the trust `FILE` of a rival history, whose followers are to cross to this order (may be repeated)")
	mirrors := cmd.Flags().StringArray("mirror", []string{config.DefaultMirrorAddress}, "the `ADDRESS` or URL of a mirror that must answer, or \"\" for none; the default one need not answer (may be repeated)")
	call := calling(cmd, configPath)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		dir, out := args[0], cmd.OutOrStdout()
		if *life <= 0 {
			return fmt.Errorf("--expires takes a time above 0, not %v", *life)
		}
		if err := config.RefuseExisting(filepath.Join(dir, orderFile)); err != nil {
			return fmt.Errorf("%s already holds an order; delete it only if nobody has signed it or a copy", dir)
		}
		name, err := readName(dir)
		running := config.RefuseExisting(dir) == nil
		if running {
			name = rand.Text() // No file can pass for a survivor's.
		} else if err != nil {
			return err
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
		reader, noReader := config.LoadClient(configPath()) // With --trust, there may be none.
		if noReader == nil && reader.Lineage.Cluster() == trusted.Cluster() {
			paths = slices.Concat(paths, desk.Of(reader).Paths())
		}
		found := &rescue.Evidence{Trusted: trusted, Backups: map[string]snapshot.Snapshot{}}
		if err := readEvidence(found, *rivals, paths); err != nil {
			return err
		}
		if running {
			if err := call.collect(found, name, *remove); err != nil {
				return err
			}
		}
		var unnamed snapshot.Snapshot
		for _, address := range slices.DeleteFunc(*mirrors, func(address string) bool { return address == "" }) {
			var held snapshot.Snapshot
			err := noReader
			if err == nil {
				held, err = call.askMirror(found, reader, address)
			}
			if !cmd.Flags().Changed("mirror") {
				unnamed = held // The operators may mean to go back, or to keep another branch.
			} else if held.Head.View != nil {
				found.Add("the mirror at "+address, held)
			}
			if err != nil && cmd.Flags().Changed("mirror") {
				return fmt.Errorf("the mirror at %s: %w", address, err)
			} else if err != nil && noReader == nil && !errors.Is(err, syscall.ECONNREFUSED) {
				cmd.PrintErrf("No evidence from the mirror at %s: %v.\n", address, err)
			}
		}
		if err := readArchives(found, paths, cmd.ErrOrStderr()); err != nil {
			return err
		}
		if len(found.Backups) == 0 {
			return errors.New("there is nothing to draft from: no controller gave its evidence, and no backup or archive was named")
		}
		salvage, err := found.Salvage(name)
		if err != nil {
			return err
		}
		roster, err := change.RecoveryRoster(salvage.View.Plan(), *remove, cards.Members)
		if err != nil {
			var names []string
			for _, m := range salvage.Lineage.Roster().Members {
				names = append(names, m.Name)
			}
			return fmt.Errorf("%w; the evidence leads to epoch %d, whose controllers are %q", err, salvage.Lineage.Roster().Epoch, names)
		}
		if newer := unnamed.Head; newer.View != nil && durable.Compare(&newer.Header, &salvage.Source.Head.Header) > 0 {
			describeForgone(cmd.ErrOrStderr(), salvage.Source.Head.View, newer.View)
		}
		salvage.Now = time.Now()
		salvage.ApplyBy = salvage.Now.Add(*life)
		order, start, err := salvage.Draft(roster, *acceptLoss, cmp.Or(*until, salvage.Now))
		if err != nil {
			describeLost(cmd.ErrOrStderr(), salvage.Lost, salvage.View.Plan())
			return hintAtLoss(err)
		}
		if noReader == nil {
			order.Desk = reader.Key.Public().Bytes()
		}
		if err := disk.MkdirAll(dir); err != nil {
			return err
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
		describe(out, order, start.Head.View.Plan())
		return nil
	}
	return cmd
}

// describeForgone lists the convictions and the changes of services that the default mirror has, and the kept view lacks.
func describeForgone(w io.Writer, kept, newer *view.View) {
	for d := range lookup.Differences(kept, newer, false) {
		if c := d.GetConviction(); c != nil {
			fmt.Fprintf(w, "It LOSES the conviction of %q.\n", c.Controller)
		} else if s := d.GetService(); s != nil {
			fmt.Fprintf(w, "It LOSES a change of the service %q.\n", path.Join(s.Application, cmp.Or(s.After, s.Before).GetName()))
		}
	}
	fmt.Fprintf(w, "The mirror holds version %d. To keep that, draft with --mirror %s.\n", newer.Version(), config.DefaultMirrorAddress)
}
