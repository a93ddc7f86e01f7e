package operate

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/internal/cli/change"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
)

func (connect Connect) withdraw() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "withdraw FILE [--key KEY]",
		Short: "Have the cluster refuse a signed change from now on",
		Long: `Withdraw has the cluster refuse every copy of a change. One operator signs for that: any whom the
change does not remove. An operator with no connection passes --offline, and gives FILE to any reader,
who runs this command with no key.`,
		Args: cobra.ExactArgs(1),
	}
	keyPath, write := keyFlag(cmd, "the operator's private `KEY` file"), connect.writing(cmd)
	offline := cmd.Flags().Bool("offline", false, "only add the signed withdrawal to FILE")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		p, err := readProposal(args[0])
		if err != nil {
			return err
		}
		if *keyPath != "" {
			key, err := config.ReadKey[keys.Operator](*keyPath)
			if err != nil {
				return err
			}
			if err := p.Withdraw(key); err != nil {
				return err
			}
			if err := config.ReplaceFile(args[0], p.Bytes()); err != nil {
				return err
			}
		}
		if p.Withdrawal == nil {
			return errors.New("no operator has signed a withdrawal of this change; pass --key")
		}
		if *offline {
			return say(cmd, func(line printer) {
				line("The change is not withdrawn yet. Run 'cairnctl plan withdraw %s' on a desk with a connection.", args[0])
			})
		}
		return write(func(ctx context.Context, cluster *Connection) error {
			asOf, err := change.CommitWithdrawal(ctx, cluster, p)
			if err != nil {
				return err
			}
			return say(cmd, func(line printer) {
				line("Change %.16s is withdrawn, as of version %d.", p.Change.Digest(), asOf.Version)
			})
		})
	}
	return cmd
}
