package drill

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/lab/check/result"
	"github.com/cairn-sdn/cairn/lab/drill/clock"
	"github.com/cairn-sdn/cairn/lab/drill/runfolder"
	"github.com/cairn-sdn/cairn/lab/drill/wan"
	"github.com/cairn-sdn/cairn/lab/drill/writers"
	"github.com/cairn-sdn/cairn/lab/workload"
)

// writeAt is when the demo's application writes: in the storm, and after the first controller has begun to lie.
const writeAt = 12 * time.Second

const demoProbes = 3

// showWrite has an application add an Ethernet line, and times it until the certified flows carry it.
func showWrite(ctx context.Context, r *rig, w *workload.Workload, zero time.Time) error {
	sites, err := r.folder.Dir.Sites(r.RoundTrips)
	if err != nil {
		return err
	}
	app, c, err := sites.Application(wan.Sites[0], runfolder.LabApplication)
	if err != nil {
		return err
	}
	defer c.Close()
	if !clock.Until(ctx, zero.Add(writeAt)) {
		return context.Cause(ctx)
	}
	ends, _, err := guardedRoute(ctx, c, w)
	if err != nil {
		return err
	}
	service := &client.ServiceSpec{
		Name: "payments", Prefix: client.EthernetLine, From: &client.ServiceEnd{Switch: ends.Src, Port: "bank"}, To: &client.ServiceEnd{Switch: ends.Dst, Port: "bank", Vlan: 100},
	}
	r.say("An application writes the service %q with its own key: an Ethernet line between a port of %s and a VLAN at %s.", service.Name, ends.Src, ends.Dst)
	record, err := history.Create(r.crew.history, history.Writers, "demo")
	if err != nil {
		return err
	}
	began, put := time.Now(), &client.Operation{Put: service}
	saved, err := app.Write(ctx, put)
	record.Add(writers.Wrote(runfolder.LabApplication, began, put, saved, err))
	if err := errors.Join(err, record.Close()); err != nil {
		return err
	}
	r.say("Saved in version %d. Its receipt was verified after %d ms.", saved.Version, time.Since(began).Milliseconds())
	if !clock.Poll(ctx, 10*time.Millisecond, func() bool {
		s, _, err := c.ServiceStatus(ctx, runfolder.LabApplication+"/"+service.Name)
		return err == nil && slices.Contains([]string{"unprotected", "spur", "protected"}, s.State)
	}) {
		return errors.New("the application's service never had a path")
	}
	r.say("After %d ms the switches have reported its whole path, both ways, through a %s.", time.Since(began).Milliseconds(), netfile.Firewall)
	// The storm may cut it, so a loss is told and fails nothing.
	if pinged, err := c.Ping(ctx, runfolder.LabApplication+"/"+service.Name, demoProbes); err != nil {
		r.say("A ping brought no result: %v", err)
	} else {
		r.say("A ping along its own headers: %d probes sent, %d answered. Its two end switches signed that.", pinged.Sent, len(pinged.RoundTrips))
	}
	return nil
}

// showCuts says what the record shows of the services that the storm hit.
func showCuts(to io.Writer, s *result.Services) {
	_, _ = fmt.Fprintln(to, "\nThe checker followed each service through the rules that the switches reported.")
	if s.HarmlessServices > 0 {
		_, _ = fmt.Fprintf(to, "At %.1f s a cut hit %d services, and lost none: the switches took their backup paths, and asked no controller.\n", s.HarmlessAtS, s.HarmlessServices)
	}
	_, _ = fmt.Fprintf(to, "In the whole storm, backup paths took %d hits at once. In %d others a service was out, for a median of %.0f ms while it had a route.\n", s.FailedOver, s.Outages, s.Rerouted.P50)
}

// guardedRoute returns the first of the workload's routes that passes a firewall.
func guardedRoute(ctx context.Context, c *client.Client, w *workload.Workload) (ends client.Pair, route client.Route, _ error) {
	var pairs []client.Pair
	for _, q := range w.Queries {
		pairs = append(pairs, client.Pair(q))
	}
	routes, err := c.Routes(ctx, pairs)
	if err != nil {
		return ends, route, err
	}
	i := slices.IndexFunc(routes, func(r client.Route) bool { return r.Waypoint > 0 && r.Waypoint < len(r.Path)-1 })
	if i < 0 {
		return ends, route, errors.New("no route passes a firewall")
	}
	return pairs[i], routes[i], nil
}

// showRoute asks each honest controller, on its own, for a route that must pass a firewall.
func showRoute(ctx context.Context, r *rig, w *workload.Workload) error {
	c, err := r.folder.Client()
	if err != nil {
		return err
	}
	defer c.Close()
	ends, want, err := guardedRoute(ctx, c, w)
	if err != nil {
		return err
	}
	r.say("The storm is over. The route from %s to %s must pass a %s. At version %d:", ends.Src, ends.Dst, netfile.Firewall, want.Version)
	liars := r.controllers.Liars()
	for _, state := range r.controllers.States() {
		if slices.Contains(liars, state.Name) {
			r.say("  %s  is a liar", state.Name)
			continue
		}
		got, err := c.Route(ctx, ends.Src, ends.Dst, client.At(want.Version), client.From(state.Name))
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
