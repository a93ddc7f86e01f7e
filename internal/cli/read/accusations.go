package read

import (
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/proto/pb"
)

type accusationsReport struct {
	tag
	Accusations []accusationReport `json:"accusations"`
	Offences    []offenceReport    `json:"offences"`
}

// accused is a controller that lied. Once it has been removed, another may have its name.
type accused struct {
	Controller string `json:"controller"`
	Removed    bool   `json:"removed,omitempty"`
}

func (a accused) String() string {
	if a.Removed {
		return a.Controller + " (since removed)"
	}
	return a.Controller
}

type accusationReport struct {
	accused
	What     string    `json:"what"`
	Time     time.Time `json:"time"`
	Pardoned bool      `json:"pardoned"`
	// File is where the proof was exported.
	File string `json:"file,omitempty"`
}

// offenceReport is bad input that one controller says it refused. Nothing proves it.
type offenceReport struct {
	Witness string    `json:"witness"`
	Who     string    `json:"who"`
	Count   uint64    `json:"count"`
	Last    string    `json:"last"`
	Time    time.Time `json:"time"`
}

func (a app) accusations() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "accusations",
		Short: "Show who sent what lie, and export the proofs",
		Long: `Accusations lists the committed proofs that a controller lied. Below them it lists the
bad input that each controller says it has refused, which is no proof.`,
		Example: "  cairnctl accusations --export proofs\n  cairnctl verify proofs/c2-1.json",
		Args:    cobra.NoArgs,
	}
	dir := cmd.Flags().String("export", "", "write each proof to a file in this `folder`")
	return a.reading(cmd, func(c call) (report, error) {
		accusations, asOf, err := c.Accusations(c.ctx, c.options...)
		if err != nil {
			return nil, err
		}
		r := accusationsReport{tagOf(asOf), []accusationReport{}, []offenceReport{}}
		seen, members := map[string]int{}, c.Controllers(c.ctx)
		for _, found := range accusations {
			removed := !slices.ContainsFunc(members, func(m client.Controller) bool { return m.Member == found.Member })
			row := accusationReport{accused: accused{found.Controller, removed}, What: found.What, Time: found.Time.AsTime(), Pardoned: found.Pardoned}
			if seen[row.Controller]++; *dir != "" {
				row.File = filepath.Join(*dir, fmt.Sprintf("%s-%d.json", url.PathEscape(row.Controller), seen[row.Controller]))
				if err := os.MkdirAll(*dir, 0o755); err != nil {
					return nil, err
				}
				if err := writeExhibit(row.File, &pb.Exhibit{Content: &pb.Exhibit_Accusation{Accusation: found.Proof}}); err != nil {
					return nil, err
				}
			}
			r.Accusations = append(r.Accusations, row)
		}
		for _, witness := range members {
			for _, o := range witness.Status.GetOffences() {
				// A liar may give a time that JSON cannot hold.
				if o.Time.IsValid() {
					r.Offences = append(r.Offences, offenceReport{witness.Name, o.Who, o.Count, o.Last, o.Time.AsTime()})
				}
			}
		}
		return r, nil
	})
}

func (r accusationsReport) print(p *printer) {
	r.tag.print(p)
	if len(r.Accusations) == 0 {
		p.line("no controller has been convicted")
	}
	for _, a := range r.Accusations {
		state := "CONVICTED"
		if a.Pardoned && !a.Removed {
			state = "pardoned"
		}
		p.row(a.accused, state, a.Time.Format(time.RFC3339), a.What)
		if a.Pardoned && a.Removed { // The key that lied stays convicted.
			p.row("", "", "", a.Controller+" is pardoned, under a new key")
		}
		if a.File != "" {
			p.row("", "", "", "proof written to "+a.File)
		}
	}
	if len(r.Offences) > 0 {
		p.row()
		p.line("Refused input, on each witness's word:")
		p.row("WITNESS", "SENDER", "COUNT", "LAST AT", "LAST")
	}
	for _, o := range r.Offences {
		p.row(o.Witness, o.Who, o.Count, o.Time.Format(time.RFC3339), o.Last)
	}
}
