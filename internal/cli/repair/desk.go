package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/internal/net/remote"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/rescue"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
)

// mirrorPatience bounds the wait for a mirror, which answers from memory.
const mirrorPatience = 10 * time.Second

// caller is a command that may call running controllers.
type caller struct {
	configPath func() string
	timeout    *time.Duration
	cmd        *cobra.Command
}

func calling(cmd *cobra.Command, configPath func() string) caller {
	return caller{configPath, cmd.Flags().Duration("timeout", 2*time.Minute, "how long to wait for a running controller that has answered"), cmd}
}

// desk shows controllers an order's pass, if it is given one.
func (c caller) desk(pass []byte) (rescue.Desk, error) {
	reader, err := config.LoadClient(c.configPath())
	if err != nil {
		return rescue.Desk{}, err
	}
	return rescue.Desk{Reader: transport.NewIdentity(reader.Key).Bearing(pass), Dial: transport.TCP{}.Dial, Timeout: *c.timeout}, nil
}

func (c caller) collect(found *rescue.Evidence, recovery string, lost []string) error {
	desk, err := c.desk(nil)
	if err != nil {
		return err
	}
	for _, failure := range desk.Collect(c.cmd.Context(), found, recovery, lost) {
		c.cmd.PrintErrf("No evidence from %v.\n", failure)
	}
	desk.Canvass(c.cmd.Context(), found)
	return nil
}

// askMirror adds a mirror's newest certificate. It returns that version too, if it is newer than the backups and the mirror gives it.
func (c caller) askMirror(found *rescue.Evidence, reader *config.Client, address string) (held snapshot.Snapshot, _ error) {
	ctx, cancel := context.WithTimeout(c.cmd.Context(), *c.timeout)
	defer cancel()
	brief, cancel := context.WithTimeout(ctx, mirrorPatience)
	defer cancel()
	server := remote.Mirror(address, reader.Lineage.Cluster(), reader.Key)
	defer server.Close()
	shown, err := rescue.Witness(brief, server, found.Newest())
	if found.AddReceipt(shown); shown.Certificate == nil {
		return held, err
	}
	if held, err = found.ViewShown(ctx, server, shown); err != nil {
		c.cmd.PrintErrf("Only a certificate from the mirror at %s: %v.\n", address, err)
	}
	return held, nil
}

// apply seals every survivor and gathers their consents, and only then moves the controllers that the order keeps.
func (c caller) apply(dir string, order *rescue.Order) error {
	desk, err := c.desk(order.Pass)
	if err != nil {
		return err
	}
	unsealed := desk.Seal(c.cmd.Context(), order)
	if err := saveOrder(dir, order); err != nil {
		return err
	}
	if unsealed != nil {
		return fmt.Errorf("nobody has entered the order, since not every survivor is sealed for it:\n%w\n"+
			"Apply it again, or draft another, or lift the seals with 'cairnctl recover withdraw'", unsealed)
	}
	undecided := desk.Decide(c.cmd.Context(), order)
	if err := saveOrder(dir, order); err != nil {
		return err
	}
	if undecided != nil && len(order.Kept()) > 0 {
		return fmt.Errorf("nobody has been moved, since the order takes the consent of %d of its controllers; applying it again is safe:\n%w\n"+
			"A restored controller admits only the readers of its backup, and the desk that drafted the order. From any other, stop it and apply the order on its machine", order.Panel().Consents, undecided)
	}

	view, err := os.Open(filepath.Join(dir, viewFile))
	if err != nil {
		return err
	}
	defer view.Close()
	size, err := view.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	if len(order.Kept()) == 0 {
		return errors.New("the order keeps no controller; apply it on the machine of a new one")
	}
	err = desk.Enter(c.cmd.Context(), order, io.NewSectionReader(view, 0, size), func(m *cert.Member) {
		fmt.Fprintf(c.cmd.OutOrStdout(), "%s has entered epoch %d.\n", m.Name, order.Roster.Epoch)
	})
	if err != nil {
		return fmt.Errorf("not every controller has entered the order; applying it again is safe:\n%w", err)
	}
	fmt.Fprintf(c.cmd.OutOrStdout(), "Writes resume once %d of the %d controllers run. See 'cairnctl status'.\n", order.Roster.Quorum(), order.Roster.N())
	return nil
}

// withdraw saves a signed withdrawal, and takes it to the survivors.
func (c caller) withdraw(dir string, order *rescue.Order, force bool) error {
	desk, err := c.desk(order.Pass)
	if err != nil {
		return err
	}
	panel := order.Panel()
	if panel.Running == nil {
		return cmp.Or(saveOrder(dir, order),
			errors.New("the order rests on no running survivor. Run 'cairnctl recover unseal' on each sealed one, and stop the new controllers; this copy will not be applied"))
	}
	refusal := func(why error) error {
		return fmt.Errorf("no seal is lifted until %d of the %d survivors renounce the order, since that could split the cluster:\n%w\n"+
			"Try again once they answer, or go on with 'cairnctl recover apply', or draft another order", panel.Renunciations, len(panel.Members), why)
	}
	if desk.SeekOvertaking(c.cmd.Context(), order); !force && order.CheckRenounced() != nil {
		if err := desk.CheckWithdrawable(c.cmd.Context(), order); err != nil {
			return refusal(err)
		}
	}
	tooFew := desk.Renounce(c.cmd.Context(), order)
	if err := saveOrder(dir, order); err != nil {
		return err
	}
	if tooFew != nil {
		return refusal(tooFew)
	}
	if err := desk.Release(c.cmd.Context(), order); err != nil {
		return fmt.Errorf("the order is void, but is not withdrawn everywhere; withdrawing it again is safe:\n%w", err)
	}
	fmt.Fprintf(c.cmd.OutOrStdout(), "Recovery %.12s is void at all %d survivors, and they may vote again unless they are sealed for another.\n", order.Digest(), len(panel.Running))
	return nil
}

func withdrawCommand(configPath func() string) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "withdraw DIR [--key KEY]",
		Short: "Make a signed order void, and let its running survivors vote again",
		Long: `Have the running survivors renounce a signed order, and lift their seals once enough have. One of its
signers signs for that. One with no connection passes --offline, and gives DIR to any reader, who runs
this command with no key. For a survivor that was sealed by hand, see 'recover unseal'.`,
		Args: cobra.ExactArgs(1),
	}
	keyPath, call := cmd.Flags().String("key", "", "the operator's private `KEY` file"), calling(cmd, configPath)
	offline := cmd.Flags().Bool("offline", false, "only add the signed withdrawal to DIR")
	force := cmd.Flags().Bool("force", false, "have the survivors in reach renounce the order, though they are too few to lift its seals")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		order, _, err := readOrder(args[0])
		if err != nil {
			return err
		}
		if _, err := order.Signed(); err != nil {
			return fmt.Errorf("%w, so it has stopped nobody; delete %s and its copies", err, args[0])
		}
		if *keyPath != "" {
			key, err := config.ReadKey[keys.Operator](*keyPath)
			if err != nil {
				return err
			}
			if err := order.Withdraw(key); err != nil {
				return err
			}
		}
		if err := order.CheckWithdrawal(); err != nil {
			return err
		}
		if *offline {
			return saveOrder(args[0], order)
		}
		return call.withdraw(args[0], order, *force)
	}
	return cmd
}
