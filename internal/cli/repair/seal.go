package repair

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/storage/store"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
)

// nameLength is short enough to be read out over the telephone.
const nameLength = 8

func beginCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "begin DIR",
		Short: "Make a recovery's folder, and give the recovery a name",
		Long:  "Make a recovery's folder, and give the recovery a random name. Survivors are sealed under that\nname, so that no evidence from an earlier day can pass for theirs.",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := config.RefuseExisting(args[0]); err != nil {
				return err
			}
			if err := disk.MkdirAll(args[0]); err != nil {
				return err
			}
			name := rand.Text()[:nameLength]
			if err := vfs.WriteBytes(disk, filepath.Join(args[0], nameFile), []byte(name+"\n")); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Stop each survivor, and on its machine run:\n  cairnctl recover seal CONTROLLER FILE --for %s\n", name)
			return nil
		},
	}
}

func readName(dir string) (string, error) {
	name, err := config.ReadFile(filepath.Join(dir, nameFile), 64)
	if errors.Is(err, fs.ErrNotExist) {
		return "", fmt.Errorf("%s is not a recovery's folder; make one with 'recover begin'", dir)
	}
	return strings.TrimSpace(string(name)), err
}

func sealCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "seal CONTROLLER FILE --for NAME",
		Short: "Seal a stopped survivor, and save its evidence",
		Long: "Seal a stopped survivor's data folder, and save its evidence in a new file. The controller will not\n" +
			"start again until 'recover apply' or 'recover unseal'. " + controllerHelp,
		Args: cobra.ExactArgs(2),
	}
	name := cmd.Flags().String("for", "", "the `NAME` that 'recover begin' printed")
	_ = cmd.MarkFlagRequired("for") // The flag exists.
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := cmp.Or(config.RefuseExisting(args[1]), store.RefuseVital(disk, args[1])); err != nil {
			return err
		}
		c, err := locateToChange(args[0])
		if err != nil {
			return err
		}
		evidence, err := c.folder.Seal(strings.ToUpper(*name))
		if errors.Is(err, vfs.ErrLocked) {
			return fmt.Errorf("stop %s first: %w", c.Name, err)
		} else if err != nil {
			return err
		}
		if err := evidence.Save(disk, args[1]); err != nil {
			return err
		}
		summarize(evidence).print(cmd.OutOrStdout())
		return nil
	}
	return cmd
}

func unsealCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "unseal CONTROLLER --abandon",
		Short: "Abandon a recovery, and let a survivor vote again in the old epoch",
		Long:  "Abandon a recovery that nobody has signed, and let a survivor vote again in the old epoch.\n" + controllerHelp,
		Args:  cobra.ExactArgs(1),
	}
	abandon := cmd.Flags().Bool("abandon", false, "confirm that no order from this evidence has been or will be signed")
	name := cmd.Flags().String("for", "", "the recovery's `NAME`, if the folder is sealed for several")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if !*abandon {
			return errors.New("an order drafted from this controller's evidence would lose what is saved after the seal is lifted; " +
				"pass --abandon if the recovery is abandoned, and nobody has signed its order")
		}
		c, err := locateToChange(args[0])
		if err != nil {
			return err
		}
		if free, err := c.folder.Abandon(strings.ToUpper(*name)); err != nil {
			return err
		} else if !free {
			fmt.Fprintf(cmd.OutOrStdout(), "%s is still sealed for another recovery. Delete this one's folder: its evidence is void.\n", c.Name)
			return nil
		}
		if held, err := c.folder.Backup(); err != nil {
			return err
		} else if held.Lineage.IsOrdered(held.Head.Header) {
			fmt.Fprintf(cmd.OutOrStdout(), "%s is unsealed, but stays in the order for epoch %d, which it has entered.\n", c.Name, held.Head.Header.Epoch)
			return nil
		}
		fmt.Fprintf(cmd.OutOrStdout(), "%s may vote again. Delete the recovery's folder: its evidence is void.\n", c.Name)
		return nil
	}
	return cmd
}
