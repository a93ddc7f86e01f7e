package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/lab/drill/clock"
	"github.com/cairn-sdn/cairn/lab/drill/runfolder"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/lab/workload/gen"
)

const (
	forger       = "c4"
	demoServices = 30
)

// story is what befalls the demo's controllers, and what is said just before.
var story = []struct {
	workload.Fault
	says string
}{
	{
		workload.Fault{At: 7 * time.Second, Action: workload.StartLie, Target: forger, Lie: workload.Lie{Kind: workload.Forge}},
		forger + ` is taken over. It forges "link up, cost 1" to open a short cut round a firewall.`,
	},
	{
		workload.Fault{At: 17 * time.Second, Action: workload.StartLie, Target: workload.Leader, Lie: workload.Lie{Kind: workload.Slow, Every: 2 * time.Second}},
		"The leader is taken over too. It proposes valid blocks, but only every 2 s.",
	},
}

func demoCommand() *cobra.Command {
	d := Drill{Options: Options{Patience: defaultPatience, Every: 5 * time.Second}, calm: calm{quiet: 5 * time.Second}}
	d.Controllers, d.ReadRate = defaultControllers, runfolder.AutoReadRate
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Watch seven controllers ride out a storm while two of them lie",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if d.Output = cmd.OutOrStdout(); d.Out == "" {
				if d.Out, err = os.MkdirTemp("", "cairn-demo-"); err != nil {
					return err
				}
				defer func() {
					if err == nil || cmd.Context().Err() != nil { // otherwise the error may point to its logs
						_ = os.RemoveAll(d.Out)
					}
				}()
			}
			return demo(cmd.Context(), d)
		},
	}
	cmd.Flags().StringVar(&d.Out, "out", "", "keep the report, the history and the logs in this folder")
	cmd.Flags().Var(&d.RoundTrips, "rtt", "round trips to add between the three sites, such as 10,20,25")
	return cmd
}

func demo(ctx context.Context, d Drill) error {
	w, err := gen.Generate("demo", 1, gen.Overrides{Services: new(demoServices)})
	if err != nil {
		return err
	}
	for _, scene := range story {
		w.Faults = append(w.Faults, scene.Fault)
	}
	var sceneErr error
	written := make(chan error, 1)
	d.alongside = func(ctx context.Context, r *rig, zero time.Time) {
		go func() { written <- showWrite(ctx, r, w, zero) }()
		tellStory(ctx, r, zero)
	}
	d.settled = func(ctx context.Context, r *rig) { sceneErr = errors.Join(<-written, showRoute(ctx, r, w)) }
	_, _ = fmt.Fprint(d.Output, "Cairn: real controller processes, simulated switches that sign what they see, and a fiber-cut storm.\n\n")
	r, err := d.Run(ctx, w)
	if err != nil {
		return err
	}
	if !slices.Contains(r.Convicted, forger) {
		err = fmt.Errorf("%s forged links, and was not convicted", forger)
	}
	showCuts(d.Output, r.Services)
	return cmp.Or(sceneErr, err, conclude(d.Output, r))
}

// tellStory announces each attack, and each conviction as the certified view shows it.
func tellStory(ctx context.Context, r *rig, zero time.Time) {
	c, err := r.folder.Client()
	if err != nil {
		return
	}
	defer c.Close()
	go func() {
		for _, scene := range story {
			if clock.Until(ctx, zero.Add(scene.At-10*time.Millisecond)) {
				r.say("%s", scene.says)
			}
		}
	}()
	told := map[string]bool{}
	clock.Poll(ctx, 200*time.Millisecond, func() bool {
		accusations, _, _ := c.Accusations(ctx)
		for _, a := range accusations {
			if !told[a.Controller] {
				told[a.Controller] = true
				r.say("Rejected. %s is convicted by its own signature: %s", a.Controller, a.What)
			}
		}
		return false
	})
}
