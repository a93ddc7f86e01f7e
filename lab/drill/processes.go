package drill

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/internal/process/cores"
	"github.com/cairn-sdn/cairn/internal/process/memory"
	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/lab/drill/child"
	"github.com/cairn-sdn/cairn/lab/drill/fleet"
	"github.com/cairn-sdn/cairn/lab/drill/node"
	"github.com/cairn-sdn/cairn/lab/drill/recorder"
	"github.com/cairn-sdn/cairn/lab/drill/runfolder"
)

// process returns a hidden command that another part of the lab starts as a child. Its record is nil
// unless it is given a history folder.
func process(use string, role history.Role, name func(args []string) string, run func(*cobra.Command, []string, *history.Writer) error) *cobra.Command {
	cmd := &cobra.Command{Use: use, Hidden: true}
	dir := cmd.Flags().String("history", "", "folder to keep a record in")
	profiles := cmd.Flags().String("profiles", "", "folder for CPU profiles")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		var record *history.Writer
		if *dir != "" {
			if record, err = history.Create(*dir, role, name(args)); err != nil {
				return err
			}
		}
		if *profiles != "" {
			defer child.AwaitProfile(filepath.Join(*profiles, fmt.Sprintf("%s-%s-%d", role, name(args), os.Getpid())))()
		}
		err = run(cmd, args, record)
		return errors.Join(err, record.Close())
	}
	return cmd
}

func controllerProcess() *cobra.Command {
	var o node.Options
	name := func([]string) string { return filepath.Base(filepath.Dir(o.Config)) }
	cmd := process("controller", history.Controller, name, func(cmd *cobra.Command, _ []string, record *history.Writer) error {
		if record != nil {
			record.Reach(time.Now(), history.Stage_STAGE_STARTED)
			data := filepath.Join(filepath.Dir(o.Config), config.DataFolder)
			go record.RecordUsage(cmd.Context(), func(u *history.Usage) { u.DiskBytes = folderSize(data) })
			o.Record = record
			o.Wrap = func(m replica.Machine, self ident.Member) replica.Machine { return recorder.Wrap(m, self, record) }
		}
		cores.KeepSpareThreads()
		go memory.Tune(cmd.Context())
		o.In, o.Out, o.Log = cmd.InOrStdin(), cmd.OutOrStdout(), cmd.ErrOrStderr()
		return node.Run(cmd.Context(), o)
	})
	o.Flags(cmd.Flags())
	return cmd
}

func folderSize(dir string) (size uint64) {
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			size += uint64(info.Size())
		}
	}
	return size
}

func switchesProcess() *cobra.Command {
	var played moment
	name := func(args []string) string { return args[1] }
	cmd := process("switches RUN SHARE", history.Switches, name, func(cmd *cobra.Command, args []string, record *history.Writer) error {
		number, err := strconv.Atoi(args[1])
		if err != nil {
			return err
		}
		f, err := fleet.New(runfolder.Dir(args[0]), number, record)
		if err != nil {
			return err
		}
		if !played.IsZero() {
			f.TakeOver(played.Time)
		}
		ctx, zero := obey(cmd)
		out := json.NewEncoder(cmd.OutOrStdout())
		return f.Run(ctx, zero, func(p fleet.Progress) { _ = out.Encode(p) })
	})
	cmd.Args = cobra.ExactArgs(2)
	cmd.Flags().Var(&played, "played-from", "time 0 of a schedule that another process has played to its end")
	return cmd
}

// clientsProcess plays the readers or the applications of some sites.
func clientsProcess(role history.Role, run func(context.Context, runfolder.Dir, []string, <-chan time.Time, *history.Writer) error) *cobra.Command {
	name := func(args []string) string { return args[1] }
	cmd := process(string(role)+" RUN SITE...", role, name, func(cmd *cobra.Command, args []string, record *history.Writer) error {
		ctx, zero := obey(cmd)
		return run(ctx, runfolder.Dir(args[0]), args[1:], zero, record)
	})
	cmd.Args = cobra.MinimumNArgs(2)
	return cmd
}

// obey reads the parent's one line, which is time 0. The context ends when standard input closes.
func obey(cmd *cobra.Command) (context.Context, <-chan time.Time) {
	ctx, cancel := context.WithCancel(cmd.Context())
	zero := make(chan time.Time, 1)
	go func() {
		defer cancel()
		lines := bufio.NewScanner(cmd.InOrStdin())
		lines.Scan()
		if at, err := time.Parse(time.RFC3339Nano, lines.Text()); err == nil {
			zero <- at
			lines.Scan()
		}
	}()
	return ctx, zero
}
