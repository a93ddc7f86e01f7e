package read

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/internal/net/remote"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/token"
)

func (a app) token() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "token",
		Short: "Print a token that lets a browser or curl read a mirror",
		Long: `Token prints a token, signed with this reader's key. Give it to the mirror as the password, with any
user name, or as a bearer token. No mirror with another key takes it. It ends early if the
reader's key is removed from the plan.`,
		Example: `  curl --oauth2-bearer "$(cairnctl token)" --json '{}' http://127.0.0.1:7480/cairn.v1.ViewService/Status`,
		Args:    cobra.NoArgs,
	}
	life := cmd.Flags().Duration("for", 30*24*time.Hour, "how long it is good for")
	mirror := cmd.Flags().String(mirrorFlag, config.DefaultMirrorAddress, "the mirror's `ADDRESS`, or its URL")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *life <= 0 {
			return errors.New("--for must be positive, such as 24h")
		}
		loaded, err := config.LoadClient(a.configPath())
		if err != nil {
			return err
		}
		audience, err := remote.MirrorKey(cmd.Context(), *mirror)
		if err != nil {
			return fmt.Errorf("a token is for one mirror, which --mirror names, and that one must answer: %w", err)
		}
		_, err = fmt.Fprintln(cmd.OutOrStdout(), token.New(loaded.Key, loaded.Lineage.Cluster(), audience, time.Now().Add(*life)))
		return err
	}
	return cmd
}
