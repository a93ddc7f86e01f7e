package repair

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/rescue"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
)

// caller takes the steps of a recovery on running controllers, with a reader's key.
type caller struct {
	configPath func() string
	timeout    *time.Duration
	cmd        *cobra.Command
}

func calling(cmd *cobra.Command, configPath func() string) caller {
	return caller{configPath, cmd.Flags().Duration("timeout", 2*time.Minute, "how long to wait for a running controller that has answered"), cmd}
}

// each takes one step on several controllers at once. It returns the failures, with their names.
func (c caller) each(members []*cert.Member, step func(context.Context, rescue.Remote) error) (failures []error, _ error) {
	reader, err := config.LoadClient(c.configPath())
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(c.cmd.Context(), *c.timeout)
	defer cancel()
	var stepping sync.WaitGroup
	identity := transport.NewIdentity(reader.Key)
	failures = make([]error, len(members))
	for i, m := range members {
		stepping.Go(func() {
			remote := rescue.Reach(identity, transport.TCP{}.Dial, m)
			defer remote.Close()
			if err := step(ctx, remote); err != nil {
				failures[i] = fmt.Errorf("%s: %w", m.Name, err)
			}
		})
	}
	stepping.Wait()
	return slices.DeleteFunc(failures, func(err error) bool { return err == nil }), nil
}

// collect adds the evidence of every controller that answers, but for the lost ones. The answers may show a newer roster.
func (c caller) collect(found *evidence, recovery string, lost []string) error {
	var mu sync.Mutex
	for asked := slices.Clone(lost); ; {
		members := membersOf(found.newest().Roster(), func(m *cert.Member) bool { return !slices.Contains(asked, m.Name) })
		if len(members) == 0 {
			return nil
		}
		for _, m := range members {
			asked = append(asked, m.Name)
		}
		failures, err := c.each(members, func(ctx context.Context, r rescue.Remote) error {
			held, err := r.Evidence(ctx, recovery)
			if err == nil {
				_, err = found.trusted.Join(held.Lineage)
			}
			if err == nil {
				mu.Lock()
				defer mu.Unlock()
				found.add("the evidence of "+r.Member.Name, held)
			}
			return err
		})
		if err != nil {
			return err
		}
		for _, failure := range failures {
			c.cmd.PrintErrf("No evidence from %v.\n", failure)
		}
	}
}

func membersOf(roster *cert.Roster, chosen func(*cert.Member) bool) (members []*cert.Member) {
	for i := range roster.Members {
		if m := &roster.Members[i]; chosen(m) {
			members = append(members, m)
		}
	}
	return members
}

// apply seals every survivor, and only then moves the controllers that the order keeps. New ones fetch the view from those.
func (c caller) apply(dir string, order *rescue.Order) error {
	var mu sync.Mutex
	sent := *order
	sent.Promises = nil
	failures, err := c.each(order.Awaited(), func(ctx context.Context, r rescue.Remote) error {
		promise, err := r.Seal(ctx, &sent)
		mu.Lock()
		defer mu.Unlock()
		order.Promises[uint32(r.Member.ID)] = promise
		return err
	})
	if err != nil {
		return err
	}
	if err := saveOrder(dir, order); err != nil {
		return err
	}
	if err := order.CheckPromises(); err != nil {
		if len(failures) > 0 {
			err = errors.Join(failures...)
		}
		return fmt.Errorf("nobody has entered the order, since not every survivor is sealed for it:\n%w\n"+
			"Apply it again, or draft another, or lift the seals with 'cairnctl recover withdraw'", err)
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
	kept := membersOf(order.Roster, func(m *cert.Member) bool { return order.Lineage.Roster().Member(m.ID) != nil })
	if len(kept) == 0 {
		return errors.New("the order keeps no controller; apply it on the machine of a new one")
	}
	failures, err = c.each(kept, func(ctx context.Context, r rescue.Remote) error {
		err := r.Enter(ctx, order, io.NewSectionReader(view, 0, size))
		if err == nil {
			mu.Lock()
			defer mu.Unlock()
			fmt.Fprintf(c.cmd.OutOrStdout(), "%s has entered epoch %d.\n", r.Member.Name, order.Roster.Epoch)
		}
		return err
	})
	if err := errors.Join(append(failures, err)...); err != nil {
		return fmt.Errorf("not every controller has entered the order; applying it again is safe:\n%w", err)
	}
	fmt.Fprintf(c.cmd.OutOrStdout(), "Writes resume once %d of the %d controllers run. See 'cairnctl status'.\n", order.Roster.Quorum(), order.Roster.N())
	return nil
}

// checkNoneEntered objects to a withdrawal that would leave some survivors in each epoch. Nobody enters an order
// before all have promised, so until then a survivor that does not answer is no reason to wait.
func (c caller) checkNoneEntered(order *rescue.Order, survivors []*cert.Member) error {
	promised := order.CheckPromises() == nil
	failures, err := c.each(survivors, func(ctx context.Context, r rescue.Remote) error {
		switch entered, err := r.HasEntered(ctx, order); {
		case entered:
			return rescue.ErrEntered
		case err != nil && promised:
			return fmt.Errorf("it may have entered the order: %w", err)
		}
		return nil
	})
	if err == nil && len(failures) > 0 {
		err = fmt.Errorf("nothing is withdrawn, since that could split the cluster:\n%w\n"+
			"Go on with 'cairnctl recover apply'. Or stop those named and all new controllers for good, and pass --force", errors.Join(failures...))
	}
	return err
}

func withdrawCommand(configPath func() string) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "withdraw DIR [--key KEY]",
		Short: "Make a signed order void, and let its running survivors vote again",
		Long: `Make a signed order void at each running survivor that it rests on, and lift their seals. One of its
signers signs for that. One with no connection passes --offline, and gives DIR to any reader, who runs
this command with no key. For a survivor that was sealed by hand, see 'recover unseal'.`,
		Args: cobra.ExactArgs(1),
	}
	keyPath, call := cmd.Flags().String("key", "", "the operator's private `KEY` file"), calling(cmd, configPath)
	offline := cmd.Flags().Bool("offline", false, "only add the signed withdrawal to DIR")
	force := cmd.Flags().Bool("force", false, "lift the seals though a survivor has entered the order, or may have")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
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
		running := membersOf(order.Lineage.Roster(), func(m *cert.Member) bool { return order.RestsOnRunning(m.ID) })
		if !*offline && !*force {
			if err := call.checkNoneEntered(order, running); err != nil {
				return err
			}
		}
		if err := saveOrder(args[0], order); err != nil || *offline {
			return err
		}
		if len(running) == 0 {
			return errors.New("the order rests on no running survivor. Run 'cairnctl recover unseal' on each sealed one, and stop the new controllers; this copy will not be applied")
		}
		failures, err := call.each(running, func(ctx context.Context, r rescue.Remote) error { return r.Withdraw(ctx, order) })
		if err := errors.Join(append(failures, err)...); err != nil {
			return fmt.Errorf("the order is not withdrawn everywhere:\n%w", err)
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Recovery %.12s is void at all %d survivors, and they may vote again.\n", order.Digest(), len(running))
		return nil
	}
	return cmd
}
