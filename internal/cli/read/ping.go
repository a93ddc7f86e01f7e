package read

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"
)

type pingReport struct {
	Sent     int `json:"sent"`
	Received int `json:"received"`
	// Unknown counts those that may have been.
	Unknown int `json:"unknown"`
	// RoundTrip is nil if no answer came back.
	RoundTrip *roundTrips `json:"rtt_ms"`
}

type roundTrips struct {
	Min float64 `json:"min"`
	Avg float64 `json:"avg"`
	Max float64 `json:"max"`
}

func (a app) servicePing() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "ping [APPLICATION/]NAME",
		Short: "Send probes along a service's own headers, and show their loss and round trip",
		Long: "Ping has a service's first switch send probes, which its last switch answers. Both sign the result.\n" +
			"No probe reaches a customer or a filter. It fails if none arrives.",
		Args: cobra.ExactArgs(1),
	}
	count := cmd.Flags().IntP("count", "n", 8, "send so many probes, up to five a second; eight take every parallel link")
	return a.running(cmd, func(c call) (report, error) {
		if *count < 1 {
			return nil, errors.New("--count must be at least 1")
		}
		p, err := c.Ping(c.ctx, c.args[0], *count)
		if p.Sent == 0 {
			return nil, err
		}
		r := pingReport{Sent: p.Sent, Received: len(p.RoundTrips) + p.Unanswered, Unknown: p.Unknown}
		if r.Received == 0 {
			return r, errors.Join(err, fmt.Errorf("no probe of %s was answered", c.args[0]))
		} else if len(p.RoundTrips) == 0 {
			return r, err
		}
		var sum time.Duration
		for _, took := range p.RoundTrips {
			sum += took
		}
		ms := func(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }
		r.RoundTrip = &roundTrips{ms(slices.Min(p.RoundTrips)), ms(sum / time.Duration(len(p.RoundTrips))), ms(slices.Max(p.RoundTrips))}
		return r, err
	})
}

func (r pingReport) print(p *printer) {
	if r.Unknown == 0 {
		p.line("%d sent, %d received, %d%% lost", r.Sent, r.Received, 100-100*r.Received/r.Sent)
	} else {
		p.line("%d sent, %d received, %d lost, %d unknown", r.Sent, r.Received, r.Sent-r.Received-r.Unknown, r.Unknown)
		p.line("the last switch could not be asked about those: its agent must be running, of this release, and reach a controller directly")
	}
	if t := r.RoundTrip; t != nil {
		p.line("round trip: min %.3f ms, avg %.3f ms, max %.3f ms", t.Min, t.Avg, t.Max)
	} else if r.Received > 0 {
		p.line("round trip: unknown, since the reverse of the path lost the answers; the service does not use that")
	}
}
