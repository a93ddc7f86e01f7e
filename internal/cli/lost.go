package cli

import (
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/setup/desk"
)

// tellLost follows the commands that show the state of the cluster or its plan. It names the changes that this desk was told were
// certified, and that the cluster lacks. By then the command has brought the trust file up to date.
func tellLost(cmd *cobra.Command, configPath string) {
	if !slices.Contains([]string{"cairnctl status", "cairnctl plan show", "cairnctl plan draft"}, cmd.CommandPath()) {
		return
	}
	reader, err := config.LoadClient(configPath)
	if err != nil { // The command has said so, if it needed the file.
		return
	}
	for _, r := range desk.Of(reader).Lost(reader.Lineage) {
		cmd.PrintErrf("LOST: change %.16s was certified at %s by controllers that a recovery had given up. Make it again unless the plan has it, and then delete %s.\n",
			r.Change.Digest(), time.UnixMicro(r.Header.Time).UTC().Format(time.RFC3339), r.Path)
	}
}
