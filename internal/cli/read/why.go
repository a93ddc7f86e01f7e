package read

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/proto/pb"
)

type whyReport struct {
	Src    string                        `json:"src"`
	Dst    string                        `json:"dst"`
	Since  time.Time                     `json:"since"`
	Until  time.Time                     `json:"until"`
	Events []message[*client.RouteEvent] `json:"events"`
	// Complete is false if the archive lacks any part of that time.
	Complete bool `json:"complete"`
}

func (a app) why() *cobra.Command {
	var at moment
	cmd := &cobra.Command{
		Use:   "why SRC DST TIME",
		Short: "Show why a route changed at some time, from a mirror's archive",
		Long: `Why lists each change of the route in the minute or second that TIME names, with the link reports
or the plan change behind it. It checks that those were in a certified block of that version.
A route is not the path of a service: for that, see 'service history'.

` + momentHelp,
		Example: "  cairnctl why ams-e1 fra-e7 08:48\n  cairnctl why ams-e1 fra-e7 2027-01-06T08:45Z --for 10m",
		Args: cobra.MatchAll(cobra.RangeArgs(2, 3), func(_ *cobra.Command, args []string) error {
			if (len(args) == 3) != at.IsZero() {
				return errors.New("give one TIME, after DST or with --at")
			} else if len(args) == 3 {
				return at.Set(args[2])
			}
			return nil
		}),
	}
	cmd.Flags().Var(&at, atFlag, "the `TIME`, in place of the last argument")
	span := cmd.Flags().Duration("for", 0, "search this long from TIME, up to 1h")
	return a.mirrored(cmd, func(c call) (report, error) {
		r := whyReport{Src: c.args[0], Dst: c.args[1], Since: at.UTC(), Until: at.Add(cmp.Or(*span, at.precision)).UTC()}
		for event, err := range c.RouteHistory(c.ctx, r.Src, r.Dst, r.Since, r.Until) {
			if err != nil {
				return nil, err
			}
			r.Events = append(r.Events, message[*client.RouteEvent]{event})
		}
		r.Complete = r.complete()
		return r, nil
	})
}

func routeText(r *pb.RouteInfo) string {
	if r == nil {
		return "no route"
	}
	var hops []string
	for i, sw := range r.Path {
		if i < len(r.Ports) {
			sw += ":" + r.Ports[i]
		}
		hops = append(hops, sw)
	}
	text := fmt.Sprintf("cost %d by %s", r.Cost, strings.Join(hops, " "))
	if len(r.Unvouched) > 0 {
		text += fmt.Sprintf(", over %d unvouched links", len(r.Unvouched))
	}
	return text
}

func (r whyReport) complete() bool {
	return len(r.Events) > 0 && r.Events[len(r.Events)-1].of.Complete && !slices.ContainsFunc(r.Events, r.followsGap)
}

func (r whyReport) followsGap(e message[*client.RouteEvent]) bool {
	return e.of.Kind == pb.RouteEvent_KIND_FOUND && e.of.Time.AsTime().After(r.Since)
}

func (r whyReport) print(p *printer) {
	p.line("the route from %s to %s, from %s until %s", r.Src, r.Dst, r.Since.Format(preciseTime), r.Until.Format(preciseTime))
	changes, searched, complete := 0, r.Since, false
	for _, event := range r.Events {
		e := event.of
		at := e.Time.AsTime()
		switch e.Kind {
		case pb.RouteEvent_KIND_FOUND:
			if r.followsGap(event) {
				p.line("NOT SEARCHED: the archive lacks what came between %s and version %d", searched.Format(preciseTime), e.Version)
			}
			p.line("%s %d was %s", at.Format(preciseTime), e.Version, routeText(e.Route))
		case pb.RouteEvent_KIND_CHANGED:
			changes++
			p.line("%s %d now %s", at.Format(preciseTime), e.Version, routeText(e.Route))
			for _, cause := range e.Causes {
				p.line("    %s", describeDifference(cause))
			}
			for _, proved := range e.Evidence {
				printEvidence(p, proved)
			}
		}
		searched, complete = at, e.Complete
	}
	if !complete {
		p.line("NOT SEARCHED: the archive has no version between %s and the end of this time", searched.Format(preciseTime))
	}
	p.line("changes: %d", changes)
	p.line("a service keeps its own path, and may be down while it has a route: see 'cairnctl service history NAME'")
}
