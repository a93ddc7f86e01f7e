package read

import (
	"cmp"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/client"
)

const (
	// A service's history covers usualSpan, or with --at so much on either side.
	usualSpan = time.Hour
	margin    = 5 * time.Minute
)

type serviceHistoryReport struct {
	Service string         `json:"service"`
	Since   time.Time      `json:"since"`
	Until   time.Time      `json:"until"`
	Changes []changeReport `json:"changes"`
	// DownMS includes the time in breach.
	DownMS    int64 `json:"down_ms"`
	UnknownMS int64 `json:"unknown_ms"`
}

type changeReport struct {
	Time     time.Time                    `json:"time"`
	LengthMS int64                        `json:"length_ms"`
	Version  uint64                       `json:"version"`
	State    string                       `json:"state"`
	Path     []string                     `json:"path"`
	Reason   string                       `json:"reason"`
	Cause    string                       `json:"cause"`
	Evidence []message[*client.LinkEvent] `json:"evidence"`
}

func (a app) serviceHistory() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "history [APPLICATION/]NAME",
		Short: "Show each change of a service's state and path, with its length and cause, from a mirror's archive",
		Long: `History judges the service at every version of the last hour, or of another span of up to a day,
as 'service status' would have. It checks that the signed evidence was in a certified block.

` + momentHelp,
		Example: "  cairnctl service history pay --at 03:12\n  cairnctl service history shop/web --since '6h ago'",
		Args:    cobra.ExactArgs(1),
	}
	var at, since, until moment
	cmd.Flags().Var(&at, atFlag, "search from five minutes before this `TIME` until five after")
	cmd.Flags().Var(&since, "since", "search from this `TIME` (default an hour before the end)")
	cmd.Flags().Var(&until, "until", "search until this `TIME` (default now)")
	cmd.MarkFlagsMutuallyExclusive(atFlag, "since")
	cmd.MarkFlagsMutuallyExclusive(atFlag, "until")
	return a.mirrored(cmd, func(c call) (report, error) {
		if !at.IsZero() {
			since.Time, until.Time = at.Add(-margin), at.Add(margin)
		}
		r := serviceHistoryReport{Service: c.args[0], Until: cmp.Or(until.Time, time.Now()).UTC()}
		r.Since = cmp.Or(since.Time, r.Until.Add(-usualSpan)).UTC()
		for change, err := range c.ServiceHistory(c.ctx, r.Service, r.Since, r.Until) {
			if err != nil {
				return nil, err
			}
			r.add(change)
		}
		return r, nil
	})
}

func (r *serviceHistoryReport) add(c *client.ServiceChange) {
	at, length := c.Time.AsTime(), c.Length.AsDuration()
	r.Changes = append(r.Changes, changeReport{at, length.Milliseconds(), c.Version, c.State, append([]string{}, c.Path...), c.Reason, c.Cause, messages(c.Evidence)})
	switch r.Until = at.Add(length); c.State {
	case "down", "breach":
		r.DownMS += length.Milliseconds()
	case "unknown":
		r.UnknownMS += length.Milliseconds()
	}
}

func (r serviceHistoryReport) print(p *printer) {
	length := func(ms int64) time.Duration { return time.Duration(ms) * time.Millisecond }
	p.line("the service %s, from %s until %s", r.Service, r.Since.Format(preciseTime), r.Until.Format(preciseTime))
	for _, c := range r.Changes {
		p.line("%s %s for %v%s", c.Time.Format(preciseTime), c.State, length(c.LengthMS), strings.TrimSuffix(" by "+strings.Join(c.Path, " "), " by "))
		p.line("    %s", c.Cause)
		for _, proved := range c.Evidence {
			printEvidence(p, proved.of)
		}
	}
	p.line("in all: down for %v, unknown for %v", length(r.DownMS), length(r.UnknownMS))
}
