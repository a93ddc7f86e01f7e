package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/drill/clock"
	"github.com/cairn-sdn/cairn/lab/drill/runfolder"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/lab/workload/gen"
)

const forger = "c4"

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
	d := Drill{Options: Options{Patience: defaultPatience, Every: 3 * time.Second}}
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
	w, err := gen.Generate("demo", 1, gen.Overrides{})
	if err != nil {
		return err
	}
	for _, scene := range story {
		w.Faults = append(w.Faults, scene.Fault)
	}
	var routeErr error
	d.alongside = tellStory
	d.settled = func(ctx context.Context, r *rig) { routeErr = showRoute(ctx, r, w) }
	_, _ = fmt.Fprint(d.Output, "Cairn: real controller processes, simulated switches that sign what they see, and a fiber-cut storm.\n\n")
	r, err := d.Run(ctx, w)
	if err != nil {
		return err
	}
	if !slices.Contains(r.Convicted, forger) {
		err = fmt.Errorf("%s forged links, and was not convicted", forger)
	}
	return cmp.Or(conclude(d.Output, r), routeErr, err)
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

// showRoute asks each honest controller, on its own, for a route that must pass a firewall.
func showRoute(ctx context.Context, r *rig, w *workload.Workload) error {
	c, err := r.folder.Client()
	if err != nil {
		return err
	}
	defer c.Close()
	var pairs []client.Pair
	for _, q := range w.Queries {
		pairs = append(pairs, client.Pair(q))
	}
	routes, err := c.Routes(ctx, pairs)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(routes, func(r client.Route) bool { return r.Waypoint > 0 && r.Waypoint < len(r.Path)-1 })
	if i < 0 {
		return errors.New("no route passes a firewall")
	}
	want := routes[i]
	r.say("The storm is over. The route from %s to %s must pass a %s. At version %d:", pairs[i].Src, pairs[i].Dst, netfile.Firewall, want.Version)
	liars := r.controllers.Liars()
	for _, state := range r.controllers.States() {
		if slices.Contains(liars, state.Name) {
			r.say("  %s  is a liar", state.Name)
			continue
		}
		got, err := c.Route(ctx, pairs[i].Src, pairs[i].Dst, client.At(want.Version), client.From(state.Name))
		if err != nil {
			return err
		}
		if !slices.Equal(got.Path, want.Path) || got.Waypoint != want.Waypoint {
			return fmt.Errorf("%s gives the route %v, and the others %v", state.Name, got.Path, want.Path)
		}
		got.Path[got.Waypoint] = "[" + got.Path[got.Waypoint] + "]"
		r.say("  %s  cost %d: %s", state.Name, got.Cost, strings.Join(got.Path, " "))
	}
	return nil
}
