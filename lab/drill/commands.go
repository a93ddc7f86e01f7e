package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/lab/drill/readers"
	"github.com/cairn-sdn/cairn/lab/drill/runfolder"
	"github.com/cairn-sdn/cairn/lab/drill/writers"
	"github.com/cairn-sdn/cairn/lab/workload"
)

const (
	defaultControllers = 7
	defaultPatience    = time.Minute
)

// Commands returns the commands for cairn-lab. The program must mount them all at its root, as they
// start it again for each of their processes.
func Commands() []*cobra.Command {
	return []*cobra.Command{
		demoCommand(), drillCommand(), upCommand(),
		prepareCommand(), partCommand(), exportCommand(), mergeCommand(),
		controllerProcess(), switchesProcess(), clientsProcess(history.Readers, readers.Run), clientsProcess(history.Writers, writers.Run),
	}
}

func layoutFlags(flags *pflag.FlagSet, o *runfolder.Options) {
	flags.IntVar(&o.Controllers, "controllers", defaultControllers, "number of controllers, 4 to 31")
	flags.IntVar(&o.Cores, "cores", 0, "pin each controller to this many cores of its own")
	flags.Var(&o.RoundTrips, "rtt", "round trips to add between dc1-dc2, dc1-dc3 and dc2-dc3, such as 10,20,25")
	flags.IntVar(&o.SwitchesPerProcess, "switches-per-process", 0, "most switches in one process (default: 40,000)")
	flags.Bool("shared-connections", false, "does nothing")
	flags.Lookup("shared-connections").Hidden = true
	flags.IntVar(&o.FalseDatagrams, "false-datagrams", 0, "send the drill's controllers this many made-up, changed and replayed datagrams a second, between them")
	flags.Float64Var(&o.Loss, "loss", 0, "lose this percentage of the datagrams to and from switches, and repeat and reorder as many")
	flags.DurationVar(&o.Stagger, "stagger", 0, "boot the switches one process at a time, this long apart (default: all at once)")
	flags.BoolVar(&o.Copies, "copies", false, "have each site's reader also keep a local copy of the view, and ask linearizable questions")
	flags.IntVar(&o.WriteRate, "writes", 0, "writes of services a second, by all applications together")
	flags.IntVar(&o.Applications, "applications", 16, "how many applications make those writes")
	flags.IntVar(&o.ReadRate, "reads", runfolder.AutoReadRate, "verified route questions a second; -1 is two for each switch, up to 2,000")
}

func (o *Options) flags(flags *pflag.FlagSet) {
	layoutFlags(flags, &o.Options)
	flags.DurationVar(&o.Patience, "patience", defaultPatience, "how long to wait for a load or backlog that makes no headway, and for controllers to be fresh")
	o.Every = 5 * time.Second
}

// requiredFolder adds a flag that names a folder.
func requiredFolder(cmd *cobra.Command, to *string, name, usage string) {
	cmd.Flags().StringVar(to, name, "", usage)
	if err := errors.Join(cmd.MarkFlagRequired(name), cmd.MarkFlagDirname(name)); err != nil {
		panic(err) // the flag is there
	}
	check := cmd.PreRunE
	cmd.PreRunE = func(cmd *cobra.Command, args []string) error {
		if *to == "" && cmd.Flags().Changed(name) {
			return fmt.Errorf("--%s needs a folder", name)
		}
		if check != nil {
			return check(cmd, args)
		}
		return nil
	}
}

func drillCommand() *cobra.Command {
	var d Drill
	cmd := &cobra.Command{
		Use:   "drill DIR --out OUT",
		Short: "Play a workload and its faults on real processes, and check the promises",
		Long: "Drill starts a cluster and the switches of the folder DIR, loads the network, plays events.csv\n" +
			"and faults.csv, and checks the record. It writes result.json, report.html, export/, history/ and\n" +
			"logs/ in OUT. It exits with 1 if there was a violation or an update was lost. If it was safe and\n" +
			"missed promise 4, it exits with 4, or with 3 on a starved machine.",
		Example: "  cairn-lab gen small net\n  cairn-lab drill net --out out --rtt 10,20,25",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			w, err := workload.Read(args[0])
			if err != nil {
				return err
			}
			d.Output = cmd.OutOrStdout()
			r, err := d.Run(cmd.Context(), w)
			if err != nil {
				return err
			}
			return conclude(d.Output, r)
		},
	}
	d.flags(cmd.Flags())
	requiredFolder(cmd, &d.Out, "out", "folder for the results")
	cmd.Flags().BoolVar(&d.Keep, "keep", false, "keep the run folder, with the controllers' keys and disks, as OUT/run")
	cmd.Flags().BoolVar(&d.Mirror, "mirror", false, "run a mirror with an archive, and check its answers to 100 route questions a second too")
	cmd.Flags().StringVar(&d.UpgradeFrom, "upgrade-from", "", "start on the last release's cairn-lab at `PATH`; roll the controllers forward, back and forward, finalize, and move the switches")
	cmd.Flags().Uint8Var(&d.UpgradeRules, "upgrade-rules", 0, "the `VERSION` of the rules that --upgrade-from knows, if it is older than the last release")
	cmd.Flags().BoolVar(&d.Profile, "profile", false, "write CPU profiles of each process, of the load and of the schedule, in OUT/profiles")
	return cmd
}

func upCommand() *cobra.Command {
	var o Options
	var run, mirrorAt string
	var play bool
	cmd := &cobra.Command{
		Use:   "up DIR --run RUN",
		Short: "Start a cluster and its switches, and stay until interrupted",
		Long: "Up founds a new cluster for the network in DIR, in place of any earlier one in RUN. It prints a line\n" +
			"that starts with \"ready\" once the whole network is certified. RUN/client.toml is for cairnctl, and\n" +
			"RUN/c1/pid and so on hold the controllers' process ids.",
		Example: "  cairn-lab up net --run run &\n  cairnctl --config run/client.toml status",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			w, err := workload.Read(args[0])
			if err != nil {
				return err
			}
			if o.Output = cmd.OutOrStdout(); !play {
				w.Events, w.Faults = nil, nil
			}
			if err := up(cmd.Context(), w, o, runfolder.Dir(run), play, mirrorAt); cmd.Context().Err() == nil {
				return err
			}
			return nil
		},
	}
	o.flags(cmd.Flags())
	requiredFolder(cmd, &run, "run", "folder for the cluster's keys, disks and logs")
	cmd.Flags().BoolVar(&play, "play", false, "once ready, play the events and faults, and start the readers")
	cmd.Flags().StringVar(&mirrorAt, "mirror", "", "run a mirror with an archive, and serve its console at this `ADDRESS`, such as "+config.DefaultMirrorAddress)
	return cmd
}

func up(ctx context.Context, w *workload.Workload, o Options, run runfolder.Dir, play bool, mirrorAt string) (err error) {
	release, err := run.Claim()
	if err != nil {
		return err
	}
	defer release()
	r, err := assemble(ctx, w, o, folders{run: run, logs: run.Path("logs")})
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, r.stop()) }()
	if mirrorAt != "" {
		_, stopMirror, err := r.startMirror(mirrorAt)
		if err != nil {
			return err
		}
		defer stopMirror()
	}
	stopNarrating := r.narrate()
	err = r.load()
	stopNarrating()
	if err != nil {
		return err
	}
	r.say("ready: the whole network is certified; try cairnctl --config %s status", run.Path(config.ClientFile))
	if play {
		if err := r.play(nil); err != nil {
			return err
		}
	}
	<-r.ctx.Done()
	return context.Cause(r.ctx)
}
