package operate

import (
	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/internal/setup/install"
)

func rekeyCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "rekey DIR",
		Short: "Make a controller's next key, on its own machine, for a pardon",
		Long: `Rekey makes the next key of the controller in DIR, and its card. The controller may go on running.
Once 'plan draft --pardon NAME --add CARD' has been applied, stop it, run 'join' with a reader's
trust file, and start it. It keeps its data.`,
		Example: "  cairnctl rekey /var/lib/cairn",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			next, err := install.Rekey(args[0])
			if err != nil {
				return err
			}
			return say(cmd, func(line printer) {
				line("Made the next key of %s. Send the operators %s.", next.Name, install.CardPath(args[0], next.Name))
			})
		},
	}
}
