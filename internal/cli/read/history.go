package read

import (
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

type historyReport struct {
	Version uint64                       `json:"version"`
	Stale   bool                         `json:"stale"`
	AgeMS   int64                        `json:"age_ms"`
	Events  []message[*client.LinkEvent] `json:"events"`
	Missing []message[*pb.VersionRange]  `json:"missing"`
	Next    uint64                       `json:"next"`
}

func (a app) history() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "history [SWITCH PORT | APPLICATION/[SERVICE]]",
		Short: "Show the changes of a link, of services or of the plan, with their evidence, from a mirror's archive",
		Long: `History lists the changes of the link at a port, newest first. With no port it lists the changes
of the plan, each with its content, signers and note. With APPLICATION/ it lists that application's writes,
or those of one service, refused ones too. It checks that each signed entry was in
a certified block of that version. With --json it gives them as they were signed, with their proofs.`,
		Args: func(_ *cobra.Command, args []string) error {
			if len(args) > 2 || len(args) == 1 && !strings.Contains(args[0], "/") {
				return errors.New("name a switch and a port, or neither for the plan, or APPLICATION/ and perhaps a service")
			}
			return nil
		},
	}
	limit := cmd.Flags().Uint16("limit", 20, "how many changes to show")
	before := cmd.Flags().Uint64("before", 0, "show only changes below this `VERSION`")
	var at moment
	cmd.Flags().Var(&at, atFlag, "show only changes up to this `TIME`, such as 03:12")
	cmd.MarkFlagsMutuallyExclusive("before", atFlag)
	return a.mirrored(cmd, func(c call) (report, error) {
		var h client.History
		err := c.resolve(at, before)
		if err != nil {
			return nil, err
		} else if !at.IsZero() {
			*before++
		}
		switch len(c.args) {
		case 0:
			h, err = c.PlanHistory(c.ctx, *before, int(*limit))
		case 1:
			application, service, _ := strings.Cut(c.args[0], "/")
			h, err = c.WriteHistory(c.ctx, application, service, *before, int(*limit))
		default:
			h, err = c.History(c.ctx, c.args[0], c.args[1], *before, int(*limit))
		}
		if err != nil {
			return nil, err
		}
		return historyReport{h.Version, h.Stale, h.Age.Milliseconds(), messages(h.Events), messages(h.Missing), h.Next}, nil
	})
}

func (r historyReport) print(p *printer) {
	tag{Version: r.Version, Stale: r.Stale, AgeMS: r.AgeMS}.print(p)
	if len(r.Events) == 0 {
		p.line("the archive holds no such change")
	}
	for _, event := range r.Events {
		e := event.of
		what := "plan"
		if e.Link != nil {
			what = linkName(e.Link) + ": " + linkState(e.Link)
		} else if len(e.Evidence) > 0 && e.Evidence[0].Write != nil {
			what = "services"
		}
		p.line("%s %d %s", e.Time.AsTime().Format(preciseTime), e.Version, what)
		printEvidence(p, e)
	}
	for _, m := range r.Missing {
		if m.of.BlocksOnly {
			p.line("NOT SEARCHED but for the ports' reports: the archive cannot replay versions %d to %d", m.of.First, m.of.Last)
		} else {
			p.line("NOT SEARCHED: the archive lacks versions %d to %d", m.of.First, m.of.Last)
		}
	}
	if r.Next != 0 {
		p.line("for older changes, add --before %d", r.Next)
	}
}

func printEvidence(p *printer, e *client.LinkEvent) {
	for _, evidence := range e.Evidence {
		change := evidence.Change
		if change == nil {
			p.line("    %s", evidence.What)
			printWrite(p, evidence)
			continue
		}
		p.line("    change %.16s of the plan", change.Id)
		if change.Note != "" {
			p.line("        note: %s", change.Note)
		}
		for _, signer := range change.Signers {
			p.line("        signed by %s", signer)
		}
		for _, edit := range change.Edits {
			p.line("        %s", edit)
		}
	}
}

func printWrite(p *printer, e *pb.LinkEvidence) {
	for i, o := range e.Write.GetOperations() {
		if o.Put != nil {
			p.line("        put %s, %s", o.Put.Name, serviceState(o.Put))
		} else {
			p.line("        remove %s", o.Remove)
		}
		if reason := e.Outcome.GetReason(); reason != "" && !e.Outcome.Superseded && int(e.Outcome.Operation) == i {
			p.line("        REFUSED, and the whole write with it: %s", reason)
		}
	}
	if e.Outcome.GetSuperseded() {
		p.line("        SUPERSEDED, and changed nothing: %s", e.Outcome.Reason)
	} else if e.Write != nil && e.Outcome == nil {
		p.line("        the archive cannot tell whether it was refused")
	}
}

func serviceState(s *client.ServiceSpec) string {
	if s == nil {
		return "absent"
	}
	return plan.SpecRow(s).Text()
}
