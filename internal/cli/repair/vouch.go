package repair

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/internal/storage/store"
)

func vouchCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "vouch CONTROLLER",
		Short: "Let a rebooted controller vote while two of its peers are down",
		Long: "Give your word that a controller's data folder is the one that it last ran on, and was not put back from a\n" +
			"snapshot or a copy. After a reboot the controller otherwise waits until more of its peers have confirmed that.\n" +
			"A false word can lose what was saved. Run it on the controller's machine; the controller may be running.\n" + controllerHelp,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, err := locateToChange(args[0])
			if err != nil {
				return err
			}
			if _, err := store.ReadOwner(disk, c.DataDir); err != nil {
				return fmt.Errorf("%s is not a data folder: %w", c.DataDir, err)
			}
			if err := store.Vouch(disk, c.DataDir); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%s will vote once a quorum has answered it, unless one of them shows that its disk is old.\n", c.Name)
			return nil
		},
	}
}
