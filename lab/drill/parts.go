package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/lab/drill/child"
	"github.com/cairn-sdn/cairn/lab/drill/clock"
	"github.com/cairn-sdn/cairn/lab/drill/export"
	"github.com/cairn-sdn/cairn/lab/drill/runfolder"
	"github.com/cairn-sdn/cairn/lab/drill/supervise"
	"github.com/cairn-sdn/cairn/lab/workload"
)

func prepareCommand() *cobra.Command {
	var o runfolder.Options
	var run string
	var switchHosts []string
	cmd := &cobra.Command{
		Use:   "prepare DIR --run RUN",
		Short: "Found a cluster and deal out a workload, for a drill on separate machines",
		Example: "  cairn-lab prepare net --run run --controller-hosts a1,a2,a3,b1,b2,c1,c2 \\\n" +
			"      --switch-hosts dc1=a9,dc2=b9,dc3=c9",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			for _, text := range switchHosts {
				host, err := runfolder.ParseHost(text)
				if err != nil {
					return err
				}
				o.SwitchHosts = append(o.SwitchHosts, host)
			}
			if len(o.ControllerHosts) > 0 && !cmd.Flags().Changed("controllers") {
				o.Controllers = len(o.ControllerHosts)
			}
			w, err := workload.Read(args[0])
			if err != nil {
				return err
			}
			release, err := runfolder.Dir(run).Claim()
			if err != nil {
				return err
			}
			defer release()
			folder, err := runfolder.Dir(run).Prepare(w, o)
			if err != nil {
				return err
			}
			for _, c := range folder.Controllers {
				_, _ = fmt.Fprintf(cmd.OutOrStdout(), "%s is in %s at %s\n", c.Name, c.Site, c.PeerAddress)
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "the switches are in %d shares, and the schedule takes %.0f s\n", len(folder.Shares), folder.Span.Seconds())
			return err
		},
	}
	layoutFlags(cmd.Flags(), &o)
	requiredFolder(cmd, &run, "run", "folder to write, and then to copy to every machine")
	cmd.Flags().StringSliceVar(&o.ControllerHosts, "controller-hosts", nil, "the machines of c1, c2 and so on, over which another number of --controllers is spread (default: all on this one)")
	cmd.Flags().StringSliceVar(&switchHosts, "switch-hosts", nil, "the machines for each site's switches, as SITE=HOST")
	cmd.Flags().Var(&o.RealTrips, "real-rtt", "round trips that the network has between the sites, in the form of --rtt; the plan allows for them")
	cmd.Flags().IntVar(&o.Port, "port", bootstrap.DefaultPort, "the first port to use on each named machine")
	return cmd
}

// part is one machine's piece of a drill.
type part struct {
	cmd     *cobra.Command
	folder  *runfolder.Folder
	out     string
	start   start
	stop    moment
	profile bool
}

func partCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "part",
		Short: "Play this machine's part of a prepared drill",
		Long: "Each part starts at once, plays its own share of the schedule from --start, and runs until --stop or\n" +
			"until it is interrupted. It takes no commands over the network. Leave time before --start for the load.",
	}
	for _, kind := range []struct {
		use, short string
		play       func(*part, context.Context, []string) error
	}{
		{"controller RUN NAME...", "Run controllers and the faults aimed at them; run it again after a power cut", (*part).controllers},
		{"switches RUN HOST...", "Run the switches that were dealt to these hosts, or sites", (*part).switches},
		{"readers RUN SITE...", "Run the readers of these sites", (*part).readers},
	} {
		p := &part{cmd: &cobra.Command{Use: kind.use + " --out OUT --start TIME", Short: kind.short, Args: cobra.MinimumNArgs(2)}}
		p.cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
			if p.folder, err = runfolder.Dir(args[0]).Open(); err != nil {
				return err
			}
			if err := os.MkdirAll(out(p.out).history(), 0o755); err != nil {
				return err
			}
			ctx, cancel := context.WithCancel(cmd.Context())
			defer cancel()
			if !p.stop.IsZero() {
				defer time.AfterFunc(time.Until(p.stop.Time), cancel).Stop()
			}
			unstarted := make(chan error, 1)
			p.start.listen(cmd.InOrStdin(), func(err error) {
				unstarted <- err
				cancel()
			})
			if err = kind.play(p, ctx, args[1:]); len(unstarted) > 0 {
				return <-unstarted
			}
			return err
		}
		requiredFolder(p.cmd, &p.out, "out", "folder for this part's history and logs")
		p.cmd.Flags().Var(&p.start, "start", "time 0 of the schedule: seconds since 1970, RFC 3339, or - for a line of standard input")
		p.cmd.Flags().Var(&p.stop, "stop", "when to stop (default: when interrupted)")
		p.cmd.Flags().BoolVar(&p.profile, "profile", false, "write CPU profiles in OUT/profiles")
		_ = p.cmd.MarkFlagRequired("start") // the flag is there
		cmd.AddCommand(p.cmd)
	}
	return cmd
}

func (p *part) say(line string) { _, _ = fmt.Fprintln(p.cmd.OutOrStdout(), line) }

func (p *part) folders() folders { return out(p.out).folders(p.folder.Dir, p.profile) }

func (p *part) controllers(ctx context.Context, names []string) error {
	to := p.folders()
	pinned, _, err := dealCores(names, p.folder.Cores)
	if err != nil {
		return err
	}
	s, err := supervise.New(ctx, p.folder, supervise.Options{Names: names, Logs: to.logs, History: to.history, Profiles: to.profiles, CPUs: pinned, Say: p.say})
	if err != nil {
		return err
	}
	played, err := s.Recall(p.start.given.Time)
	if err == nil {
		s.Start()
		if zero, known := p.start.await(s.Context()); known {
			s.Play(s.Context(), zero, played)
		}
		<-s.Context().Done()
	}
	return cmp.Or(err, s.Stop())
}

func (p *part) switches(ctx context.Context, places []string) error {
	var shares []int
	for i, share := range p.folder.Shares {
		if host, _, _ := net.SplitHostPort(share.Address); slices.Contains(places, host) || slices.Contains(places, share.Site) {
			shares = append(shares, i)
		}
	}
	if len(shares) == 0 {
		return fmt.Errorf("%s deals no switches to %v", p.folder.Dir, places)
	}
	return p.runCrew(ctx, func(ctx context.Context, c *crew) error {
		if err := c.startSwitches(p.folder, shares, child.Memory()/10*7); err != nil {
			return err
		}
		p.begin(ctx, c)
		for _, stage := range []struct {
			history.Stage
			word string
		}{{history.Stage_STAGE_LOADED, "loaded"}, {history.Stage_STAGE_SETTLED, "settled"}} {
			if clock.Poll(ctx, 50*time.Millisecond, func() bool { return c.total().Stage >= stage.Stage }) {
				if stage.Stage == history.Stage_STAGE_SETTLED {
					c.awaitCalm(ctx, calmAfter(p.folder))
				} else if p.folder.Services > 0 {
					p.say("certified" + p.start.since())
					c.awaitRules(ctx, calm{quiet: servicesPatience}, p.folder.Services)
				}
				p.say(stage.word + p.start.since())
			}
		}
		return nil
	})
}

func (p *part) readers(ctx context.Context, sites []string) error {
	return p.runCrew(ctx, func(ctx context.Context, c *crew) error {
		defer p.begin(ctx, c)
		return c.startReaders(sites)
	})
}

// begin tells the crew of time 0, once that is known.
func (p *part) begin(ctx context.Context, c *crew) {
	go func() {
		if zero, known := p.start.await(ctx); known {
			c.begin(zero, p.folder.Span)
		}
	}()
}

// runCrew keeps the processes that begin starts until ctx ends, or one of them fails.
func (p *part) runCrew(ctx context.Context, begin func(context.Context, *crew) error) error {
	if zero := p.start.given; !zero.IsZero() && time.Since(zero.Time) > 0 {
		return fmt.Errorf("the start time %s has passed", &p.start)
	}
	running, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	c := &crew{folders: p.folders(), fail: fail}
	err := begin(running, c)
	if err == nil {
		if <-running.Done(); ctx.Err() == nil {
			err = context.Cause(running)
		}
	}
	return cmp.Or(err, c.stop())
}

// afterwards returns a command that works on a drill's workload, run folder and outputs.
func afterwards(use, short string, run func(cmd *cobra.Command, workload string, folder *runfolder.Folder, o out) error) *cobra.Command {
	var runDir, outDir string
	cmd := &cobra.Command{Use: use + " DIR --run RUN --out OUT", Short: short, Args: cobra.ExactArgs(1)}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		child.Hurry()
		folder, err := runfolder.Dir(runDir).Open()
		if err != nil {
			return err
		}
		return run(cmd, args[0], folder, out(outDir))
	}
	requiredFolder(cmd, &runDir, "run", "the run folder")
	requiredFolder(cmd, &outDir, "out", "the folder of the drill's outputs")
	return cmd
}

func exportCommand() *cobra.Command {
	return afterwards("export", "Read the view from each controller that answers, once the switches have settled",
		func(cmd *cobra.Command, dir string, folder *runfolder.Folder, o out) error {
			w, err := workload.ReadOutline(dir)
			if err != nil {
				return err
			}
			c, err := folder.Client()
			if err != nil {
				return err
			}
			defer c.Close()
			if _, err := c.Version(cmd.Context()); err != nil { // it learns of any new controllers
				return err
			}
			var names []string
			for _, controller := range c.Controllers(cmd.Context()) {
				if controller.Err == nil {
					names = append(names, controller.Name)
				}
			}
			version, err := export.Write(cmd.Context(), c, names, w, o.export())
			if version != 0 {
				err = errors.Join(err, o.sealExport(version, names))
			}
			if err == nil {
				_, err = fmt.Fprintf(cmd.OutOrStdout(), "exported version %d from %v\n", version, names)
			}
			return err
		})
}

func mergeCommand() *cobra.Command {
	return afterwards("merge", "Check the parts' records, gathered in OUT/history, and write the result and the report",
		func(cmd *cobra.Command, dir string, folder *runfolder.Folder, o out) error {
			var trouble []string
			if _, err := os.Stat(o.exportedVersion()); err != nil {
				trouble = append(trouble, fmt.Sprint("the export did not finish, so the controllers' final views are not all checked: ", err))
			}
			if err := o.adopt(folder.Dir); err != nil {
				return err
			}
			r, err := merge(o, func() (*workload.Workload, error) { return workload.Read(dir) }, nil, trouble)
			if err != nil {
				return err
			}
			return conclude(cmd.OutOrStdout(), r)
		})
}
