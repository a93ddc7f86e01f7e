// Package repair holds the commands of cairnctl that work on data folders and
// backups, with no cluster to talk to.
package repair

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"
	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/rescue"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/setup/install"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/storage/blocklog"
	"github.com/cairn-sdn/cairn/internal/storage/replace"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
	"github.com/cairn-sdn/cairn/internal/storage/store"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/internal/storage/volume"
)

const controllerHelp = "CONTROLLER is a controller's " + config.ControllerFile + ", or the folder that holds it."

var disk vfs.OS

// Commands returns backup, restore, inspect, vouch and recover. configPath names a reader's configuration.
func Commands(configPath func() string) []*cobra.Command {
	return []*cobra.Command{backupCommand(), restoreCommand(), inspectCommand(), vouchCommand(), recoverCommand(configPath)}
}

// controller is a controller's files.
type controller struct {
	*config.Controller
	folder rescue.Folder
	member cert.Member
}

// locate finds a controller's data folder. The member is looked up in its own
// trust file, newest roster first.
func locate(path string) (controller, error) {
	if isFolder(path) {
		path = filepath.Join(path, config.ControllerFile)
	}
	if _, err := os.Stat(path); err != nil {
		return controller{}, fmt.Errorf("%w\n%s", err, controllerHelp)
	}
	c, err := config.LoadController(path)
	if err != nil {
		return controller{}, err
	}
	if err := (volume.Note{Dir: c.DataDir, Trust: c.Trust}).Check(); err != nil { // An old copy in the bare mount point would pass for the folder.
		return controller{}, err
	}
	genesis := install.Genesis(c.Genesis, c.Lineage)
	for r := range c.Lineage.Rosters() {
		if m := r.WithKey(c.Key.Public().Array()); m != nil {
			owner := store.Owner{Cluster: r.Cluster, Member: m.ID}
			return controller{c, rescue.Folder{Disk: disk, Dir: c.DataDir, Owner: owner, Genesis: genesis}, *m}, nil
		}
	}
	return controller{}, fmt.Errorf("%s does not list the key of %s", c.Trust, c.Name)
}

// locateToChange is locate for a command that writes in the data folder.
func locateToChange(path string) (controller, error) {
	c, err := locate(path)
	if err == nil {
		err = cmp.Or(install.CheckUser(c.DataDir), install.CheckUser(filepath.Dir(c.Trust)))
	}
	return c, err
}

func isFolder(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.IsDir()
}

// inspect reads a data folder or a backup. flaw is what is wrong with it, besides a lost memory.
func inspect(path string) (held snapshot.Snapshot, flaw, err error) {
	if !isFolder(path) && filepath.Ext(path) != ".toml" {
		if held, err = snapshot.Load(disk, path); err == nil && held.Seal == "" {
			flaw = rescue.CheckBackup(held)
		}
		return held, flaw, err
	}
	c, err := locate(path)
	if err != nil {
		return held, nil, err
	}
	if held, err = c.folder.Inspect(); err != nil {
		return held, nil, err
	}
	settled, err := store.Checkpointed(disk, c.DataDir, c.folder.Owner, c.folder.Genesis)
	return held, blocklog.Check(disk, c.DataDir, c.folder.Owner.Cluster, settled), err
}

func backupCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "backup CONTROLLER FILE",
		Short: "Save a controller's view and log in one file",
		Long: "Save a controller's view and log in one file, which holds no secret key. An older backup of the\n" +
			"cluster at FILE is replaced, once the new one is on the disk and has been read back. The command fails\n" +
			"unless the controller is running, and says that the view is current. It then still saves what it can.\n" + controllerHelp,
		Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, err := locate(args[0])
			if err != nil {
				return err
			}
			c.member.APIAddress = cmp.Or(c.Listen.API, c.member.APIAddress)
			own := rescue.Reach(transport.NewIdentity(c.Key), transport.TCP{}.Dial, &c.member)
			defer own.Close()
			backup, doubt, err := c.folder.CurrentBackup(cmd.Context(), own)
			if err != nil {
				return err
			}
			s := summarize(backup)
			if s.Lost != "" && s.Version == 0 {
				return fmt.Errorf("%s holds no version to back up: %s", c.DataDir, s.Lost)
			}
			if err := saveBackup(args[1], backup); err != nil {
				return fmt.Errorf("cannot write the backup %s: %w", args[1], err)
			}
			if s.print(cmd.OutOrStdout()); doubt != nil {
				return fmt.Errorf("%s is written, but %w; back up another controller", args[1], doubt)
			}
			return nil
		},
	}
}

// saveBackup waits for other backups into the same folder, which might be writing the same file.
func saveBackup(path string, backup snapshot.Snapshot) error {
	path, err := replace.Target(path)
	if err != nil {
		return err
	}
	lock := flock.New(filepath.Dir(path), flock.SetFlag(os.O_RDONLY))
	if err := lock.Lock(); err != nil {
		return err
	}
	defer lock.Close()
	return rescue.SaveBackup(disk, path, backup)
}

func restoreCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "restore FILE CONTROLLER",
		Short: "Fill an empty data folder from a backup",
		Long: "Fill an empty data folder from any controller's backup. The controller then fetches only\n" +
			"what has changed, and votes once the others have accepted its rejoin. If too few of them\n" +
			"are left for that, use 'recover'.\n" + controllerHelp,
		Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, err := locateToChange(args[1])
			if err != nil {
				return err
			}
			backup, err := snapshot.Load(disk, args[0])
			if err != nil {
				return err
			}
			if err := c.folder.Restore(backup, c.Lineage); err != nil {
				return fmt.Errorf("cannot restore %s: %w", args[0], err)
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Restored version %d. Start %s, and it will catch up and rejoin.\n", backup.Head.Header.Version(), c.Name)
			return nil
		},
	}
}

func inspectCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "inspect CONTROLLER|FILE",
		Short: "Check a data folder or a backup, and say what it holds",
		Long: "Check every checksum and hash of a data folder or a backup, and say what it holds. It changes\n" +
			"nothing, and fails on damage, or if the controller has lost its memory, halted or been removed.\n" + controllerHelp,
		Args: cobra.ExactArgs(1),
	}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		held, flaw, err := inspect(args[0])
		if err != nil {
			return err
		}
		s := summarize(held)
		if *asJSON {
			err = json.NewEncoder(cmd.OutOrStdout()).Encode(s)
		} else {
			s.print(cmd.OutOrStdout())
		}
		if held.Seal == "" || s.Lost != "" { // Evidence is never current.
			err = errors.Join(err, rescue.Outdated(held))
		}
		return errors.Join(err, flaw)
	}
	return cmd
}

// summary is what a folder or a backup holds.
type summary struct {
	Cluster    string    `json:"cluster"`
	Member     uint32    `json:"member"`
	Epoch      uint64    `json:"epoch"`
	Version    uint64    `json:"version"`
	Time       time.Time `json:"time"`
	Root       string    `json:"root"`
	ViewBytes  int64     `json:"view_bytes"`
	LockTerm   uint64    `json:"lock_term"`
	LockHeight uint64    `json:"lock_height"`
	Blocks     int       `json:"blocks_above"`
	Counter    uint64    `json:"counter"`
	Lost       string    `json:"lost"`
	Sealed     bool      `json:"sealed"`
}

func summarize(s snapshot.Snapshot) summary {
	h := &s.Head.Header
	lock, _ := cert.ParseHeader(s.Lock.GetHeader()) // With no lock it is zero.
	return summary{
		Cluster: s.Lineage.Cluster().String(), Member: uint32(s.Member), Epoch: s.Lineage.Roster().Epoch,
		Version: h.Version(), Time: time.UnixMicro(h.Time).UTC(), Root: h.Root.String(), ViewBytes: s.Head.View.Tree().Size(),
		LockTerm: lock.Term, LockHeight: lock.Height, Blocks: len(s.Blocks), Counter: s.Memory.GetCounter(), Lost: s.Memory.GetLost(),
		Sealed: s.Seal != "",
	}
}

func (s summary) print(w io.Writer) {
	memory := fmt.Sprintf("whole, up to vote %d", s.Counter)
	if s.Lost != "" {
		memory = fmt.Sprintf("lost: %q", s.Lost)
	}
	fmt.Fprintf(w, "cluster  %.12s, epoch %d, member %d\n", s.Cluster, s.Epoch, s.Member)
	fmt.Fprintf(w, "version  %d of %s, root %.12s, %.1f MiB\n", s.Version, s.Time.Format(time.RFC3339), s.Root, float64(s.ViewBytes)/(1<<20))
	fmt.Fprintf(w, "lock     term %d, block %d; blocks not yet final: %d\n", s.LockTerm, s.LockHeight, s.Blocks)
	fmt.Fprintf(w, "memory   %s\n", memory)
	if s.Sealed {
		fmt.Fprintln(w, "sealed   for a recovery")
	}
}
