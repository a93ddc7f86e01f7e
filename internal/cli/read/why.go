package read

import (
	"cmp"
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
	var since time.Time
	var precision time.Duration
	cmd := &cobra.Command{
		Use:   "why SRC DST TIME",
		Short: "Show why a route changed at some time, from a mirror's archive",
		Long: `Why lists each change of the route in the minute or second that TIME names, with the link reports
or the plan change behind it. It checks that those were in a certified block of that version.

TIME is 08:48 or 08:48:30, for the last such time, or has a date first, as in 2027-01-06T08:48. It is
in this machine's time zone, unless it ends in Z or an offset such as +01:00.`,
		Example: "  cairnctl why ams-e1 fra-e7 08:48\n  cairnctl why ams-e1 fra-e7 2027-01-06T08:45Z --for 10m",
		Args: cobra.MatchAll(cobra.ExactArgs(3), func(_ *cobra.Command, args []string) (err error) {
			since, precision, err = parseMoment(args[2], time.Now())
			return err
		}),
	}
	span := cmd.Flags().Duration("for", 0, "search this long from TIME, up to 1h")
	return a.mirrored(cmd, func(c call) (report, error) {
		r := whyReport{Src: c.args[0], Dst: c.args[1], Since: since.UTC(), Until: since.Add(cmp.Or(*span, precision)).UTC()}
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

// parseMoment reads a time, and says whether it names a minute or a second.
func parseMoment(text string, now time.Time) (_ time.Time, precision time.Duration, _ error) {
	for _, date := range []string{"", time.DateOnly + "T", time.DateOnly + " "} {
		for clock, precision := range map[string]time.Duration{"15:04": time.Minute, time.TimeOnly: time.Second} {
			for _, zone := range []string{"", "Z07:00"} {
				t, err := time.ParseInLocation(date+clock+zone, text, now.Location())
				switch {
				case err != nil:
				case date != "":
					return t, precision, nil
				case zone != "":
					_, offset := t.Zone()
					return lastAt(t, now.In(time.FixedZone("", offset))), precision, nil
				default:
					return lastAt(t, now), precision, nil
				}
			}
		}
	}
	return time.Time{}, 0, fmt.Errorf("%q is not a time such as 08:48, 08:48:30 or 2027-01-06T08:48Z", text)
}

// lastAt returns when clocks in now's zone last showed a time of day.
func lastAt(clock, now time.Time) time.Time {
	t := time.Date(now.Year(), now.Month(), now.Day(), clock.Hour(), clock.Minute(), clock.Second(), clock.Nanosecond(), now.Location())
	if t.After(now) {
		return t.AddDate(0, 0, -1)
	}
	return t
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
}
