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
	// RoundTrip is nil if none was received.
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
			"No probe reaches a customer or a filter. It fails if none is answered.",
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
		r := pingReport{Sent: p.Sent, Received: len(p.RoundTrips)}
		if r.Received == 0 {
			return r, errors.Join(err, fmt.Errorf("no probe of %s was answered", c.args[0]))
		}
		var sum time.Duration
		for _, took := range p.RoundTrips {
			sum += took
		}
		ms := func(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }
		r.RoundTrip = &roundTrips{ms(slices.Min(p.RoundTrips)), ms(sum / time.Duration(r.Received)), ms(slices.Max(p.RoundTrips))}
		return r, err
	})
}

func (r pingReport) print(p *printer) {
	p.line("%d sent, %d received, %d%% lost", r.Sent, r.Received, 100-100*r.Received/r.Sent)
	if t := r.RoundTrip; t != nil {
		p.line("round trip: min %.3f ms, avg %.3f ms, max %.3f ms", t.Min, t.Avg, t.Max)
	}
}
