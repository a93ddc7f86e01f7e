package repair

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/rescue"
	"github.com/cairn-sdn/cairn/internal/rescue/signlog"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
)

// The files of a recovery's folder. It also gets a trust file once the order is signed.
const (
	nameFile  = "name"
	orderFile = "order"
	viewFile  = "view"
	maxOrder  = 64 << 20
)

func recoverCommand(configPath func() string) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "recover",
		Short: "Start a new epoch after more than f controllers are lost for good",
		Long: `Start a new epoch after more than f controllers have lost their disks for good.

  1. 'recover draft' asks the survivors for their evidence, and writes an order in DIR.
  2. Enough operators check it with 'recover show', and run 'recover sign'.
  3. Each new controller joins with DIR/trust, and starts.
  4. 'recover apply' seals the survivors, and moves them into the new epoch.

For survivors that cannot run, or that the desk cannot reach, start with 'recover begin' and
'recover seal', and apply the order on each machine.

Switches and clients follow once the new epoch has a block.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(beginCommand(), sealCommand(), draftCommand(configPath), showCommand(), signCommand(), applyCommand(configPath), withdrawCommand(configPath), unsealCommand())
	return cmd
}

func acceptLossFlag(cmd *cobra.Command) *bool {
	return cmd.Flags().Bool("accept-loss", false, "go on even if saved updates may be lost")
}

func hintAtLoss(err error) error {
	if errors.Is(err, rescue.ErrLoss) {
		return fmt.Errorf("%w. Draft from the evidence of every survivor, and of any archive, or pass --accept-loss", err)
	}
	return err
}

func showCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "show DIR",
		Short: "Show what a recovery order says, and who has signed it",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			order, start, err := readOrder(args[0])
			if err == nil {
				describe(cmd.OutOrStdout(), order, start.Head.View.Plan())
			}
			return err
		},
	}
}

func signCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "sign DIR --key KEY",
		Short: "Add an operator's signature to a recovery order",
		Long:  "Add an operator's signature to DIR/" + orderFile + ", once it is checked against DIR/" + viewFile + ". The last signature\nalso writes DIR/" + config.TrustFile + ", for new controllers to join with. A key signs no order for an epoch\nthat it has helped to start before, and lists those epochs in KEY" + signlog.Suffix + ".",
		Args:  cobra.ExactArgs(1),
	}
	keyPath := cmd.Flags().String("key", "", "the operator's private `KEY` file")
	force := cmd.Flags().Bool("force", false, "sign although this key has signed an order or a change of controllers for the epoch, which never took effect")
	_ = cmd.MarkFlagRequired("key") // The flag exists.
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		order, start, err := readOrder(args[0])
		if err != nil {
			return err
		}
		key, err := config.ReadKey[keys.Operator](*keyPath)
		if err != nil {
			return err
		}
		if err := order.Sign(key); err != nil {
			return err
		}
		order.GivePass(key, start.Head.View.Plan())
		if err := signlog.NoteOrder(*keyPath, order, *force); err != nil {
			return err
		}
		overruled, err := signlog.Rivals(*keyPath, order)
		if err != nil {
			return err
		}
		for _, objection := range overruled {
			cmd.PrintErrf("Overruled: %v.\n", objection)
		}
		if err := saveOrder(args[0], order); err != nil {
			return err
		}
		describe(cmd.OutOrStdout(), order, start.Head.View.Plan())
		return nil
	}
	return cmd
}

func applyCommand(configPath func() string) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "apply DIR [CONTROLLER]",
		Short: "Move the controllers into the recovered epoch",
		Long: "From a desk, seal every running survivor, and then move each controller that the order keeps into its epoch.\n" +
			"With CONTROLLER, move that one stopped controller, and lift its seal. A new one must have joined first.\n" + controllerHelp,
		Args: cobra.RangeArgs(1, 2),
	}
	call := calling(cmd, configPath)
	acceptLoss := acceptLossFlag(cmd)
	force := cmd.Flags().Bool("force", false, "apply an order that the other operators could have signed a rival of, or whose withdrawal came too late")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		order, view, err := readOrder(args[0])
		if err != nil {
			return err
		}
		if _, err := order.Signed(); err != nil {
			return err
		}
		if order.CheckWithdrawal() == nil && !*force {
			return errors.New("the order has been withdrawn; if 'recover withdraw' says that this came too late, pass --force")
		}
		if err := order.CheckMajority(); err != nil {
			if !*force {
				return fmt.Errorf("%w. Have more of them sign, or pass --force only if you know that the others have signed no order or change of controllers, and will sign none", err)
			}
			cmd.PrintErrf("Overruled: %v.\n", err)
		}
		if len(args) == 1 {
			return call.apply(args[0], order)
		}
		c, err := locateToChange(args[1])
		if err != nil {
			return err
		}
		if err := c.checkTime(order, configPath()); err != nil {
			return err
		}
		if err := c.consent(args[0], order, *acceptLoss); err != nil {
			return hintAtLoss(err)
		}
		if err := c.folder.Recover(order, view, *acceptLoss); err != nil {
			return hintAtLoss(err)
		}
		fmt.Fprintf(cmd.OutOrStdout(), "%s has entered epoch %d, which starts at version %d. Start it.\n", c.Name, order.Roster.Epoch, view.Head.Header.Version())
		if order.CheckDecided() != nil {
			fmt.Fprintf(cmd.OutOrStdout(), "Unless that epoch has begun, nobody votes in it until %d of the survivors have entered it, and run.\n", order.Panel().Consents)
		}
		return nil
	}
	return cmd
}

// consent adds a stopped controller's consent to an order that lacks some. If running survivors have yet to give theirs, it is saved with the order.
func (c controller) consent(dir string, order *rescue.Order, acceptLoss bool) error {
	if order.CheckDecided() == nil {
		return nil
	}
	err := c.folder.WhileStopped(func(held snapshot.Snapshot) error { return c.folder.Consent(order, held, c.Key, acceptLoss) })
	if err != nil || order.Panel().Running == nil {
		return err
	}
	if err := saveOrder(dir, order); err != nil {
		return err
	}
	if err := order.CheckDecided(); err != nil {
		return fmt.Errorf("%w; %s now holds that of %s, so apply it on the desk or to other survivors, and then here again", err, dir, c.Name)
	}
	return nil
}

// checkTime keeps an expired order from beginning. It passes one that has begun, by the trust file of the controller or of a reader.
func (c controller) checkTime(order *rescue.Order, readerPath string) error {
	late := order.CheckTime(time.Now())
	if late == nil || order.BegunIn(c.Lineage) {
		return nil
	}
	if reader, err := config.LoadClient(readerPath); err == nil && order.BegunIn(reader.Lineage) {
		return nil
	}
	return fmt.Errorf("%w. If the cluster already runs under this order, copy a reader's trust file to %s instead, and apply it again", late, c.Trust)
}

// readOrder returns an order that has been checked against its view, and the state that it starts from.
func readOrder(dir string) (order *rescue.Order, start snapshot.Snapshot, err error) {
	path := filepath.Join(dir, orderFile)
	raw, err := config.ReadFile(path, maxOrder)
	if err != nil {
		return nil, start, err
	}
	if order, err = rescue.ParseOrder(raw); err != nil {
		return nil, start, fmt.Errorf("%s: %w", path, err)
	}
	source, err := snapshot.Load(disk, filepath.Join(dir, viewFile))
	if err != nil {
		return nil, start, fmt.Errorf("the order cannot be checked without its view: %w", err)
	}
	if start, err = order.Start(source); err != nil {
		return nil, start, fmt.Errorf("%s: %w", path, err)
	}
	return order, start, nil
}

func saveOrder(dir string, order *rescue.Order) error {
	err := vfs.WriteBytes(disk, filepath.Join(dir, orderFile), order.Bytes())
	if signed, unsigned := order.Signed(); err == nil && unsigned == nil {
		err = config.SaveTrust(filepath.Join(dir, config.TrustFile), signed)
	}
	return err
}

// describe shows all that an order changes, given the plan that it starts with. Its text is not trusted, so it is quoted.
func describe(w io.Writer, o *rescue.Order, kept *plan.Plan) {
	old, next, recovery := o.Lineage.Roster(), o.Roster, o.Change.GetRecovery()
	fmt.Fprintf(w, "Recovery %.12s of cluster %.12s\n", o.Digest(), next.Cluster)
	fmt.Fprintf(w, "Epoch %d keeps everything up to version %d, of %s, and starts as version %d from root %.6x.\n",
		next.Epoch, next.Kept(), time.UnixMicro(recovery.Time).UTC().Format(time.RFC3339), recovery.Version, recovery.Root)
	if o.Lossless() {
		fmt.Fprintln(w, "It accepts no loss. If anyone shows a later version that was saved, the order is void, and its controllers stop.")
	} else {
		fmt.Fprintf(w, "It GIVES UP whatever was saved from then until %s.\n", time.UnixMicro(next.Terms.LossUntil).UTC().Format(time.RFC3339))
	}
	for _, rival := range next.Terms.Follows[1:] {
		fmt.Fprintf(w, "It SUPERSEDES the rival list of controllers %.6x, and gives up all that those saved.\n", rival.Roster)
	}
	describeLost(w, o.Lost, kept)
	for _, raw := range next.Terms.Revoked {
		if key := [keys.PublicSize]byte(raw); kept.MayRead(key) {
			fmt.Fprintf(w, "It KEEPS %s, which a lost change removed, since no other reader is left. Replace it at once.\n", kept.Whose(key))
		} else {
			fmt.Fprintf(w, "It REVOKES %s, as a lost change did.\n", kept.Whose(key))
		}
	}
	if by := next.Terms.ApplyBy; by != 0 {
		fmt.Fprintf(w, "It expires at %s.\n", time.UnixMicro(by).UTC().Format(time.RFC3339))
	}
	fmt.Fprintf(w, "The operators stay as they are: any %d of these %d.\n", next.Threshold, len(next.Operators))
	for _, key := range next.Operators {
		fmt.Fprintf(w, "  %s\n", key)
	}
	fmt.Fprintln(w, "The controllers:")
	for _, m := range old.Members {
		if next.Member(m.ID) == nil {
			fmt.Fprintf(w, "  remove %q\n", m.Name)
		}
	}
	for _, m := range next.Members {
		verb := "add   "
		if was := old.Member(m.ID); was != nil && was.Key.Public() == m.Key.Public() {
			verb = "keep  "
		}
		fmt.Fprintf(w, "  %s %q in %q at %q, %q and %q, %s\n", verb, m.Name, m.Site, m.PeerAddress, m.SwitchAddress, m.APIAddress, m.Key.Public())
	}
	if !slices.ContainsFunc(old.Members, func(m cert.Member) bool { return next.Member(m.ID) != nil }) {
		fmt.Fprintln(w, "No controller is kept, so every switch and client must be given the new trust file by hand.")
	}
	fmt.Fprintf(w, "Controllers that may then fail or lie: %d of %d.\n", next.F(), next.N())
	_, unsigned := o.Signed()
	if err := cmp.Or(o.CheckTime(time.Now()), unsigned, o.CheckMajority()); err != nil {
		fmt.Fprintf(w, "Not ready: %v.\n", err)
	} else {
		fmt.Fprintln(w, "Signed, and ready to apply.")
	}
}

// describeLost lists changes of the plan that an order loses, with the names of the plan that it keeps.
func describeLost(w io.Writer, lost []*plan.Change, kept *plan.Plan) {
	for _, c := range lost {
		fmt.Fprintf(w, "It LOSES the change of the plan %.16s, %q. Make it again afterwards:\n", c.Digest(), c.Note)
		info, _ := lookup.PlanChange(c.Bytes(), kept) // A damaged one has no edits.
		for _, edit := range info.GetEdits() {
			fmt.Fprintf(w, "  %q\n", edit)
		}
	}
}
