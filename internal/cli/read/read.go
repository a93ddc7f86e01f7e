// Package read holds the commands of cairnctl that read a cluster. They verify
// every answer, print it for a person or with --json for a program, and tag it
// if it is stale. A stale answer is no failure.
package read

import (
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/setup/config"
)

// Commands returns the reading commands. They call configPath for the path of client.toml, and open it with the options.
func Commands(configPath func() string, options ...client.Option) []*cobra.Command {
	a := app{configPath, options}
	return []*cobra.Command{
		a.status(), a.oneSwitch(), a.link(), a.links(), a.flows(), a.route(), a.nextHop(), a.nextHops(), a.service(), a.trace(), a.audit(),
		a.accusations(), a.receipt(), a.verify(), a.export(), a.credentials(), a.token(),
		a.watch(), a.history(), a.why(), a.diff(),
	}
}

type app struct {
	configPath func() string
	options    []client.Option
}

// call is one run of a command.
type call struct {
	*client.Client
	ctx     context.Context
	args    []string
	options []client.ReadOption
	asJSON  bool
	out     io.Writer
	// progress is standard error.
	progress io.Writer
	held     *[]uint64
}

// Hold holds a version until the command ends, so that commands in a row do not use up their key's holds.
// If it cannot be held, as when others have taken all the room, the command may still end before its version goes.
func (c call) Hold(ctx context.Context, options ...client.ReadOption) (client.AsOf, error) {
	asOf, err := c.Version(ctx, options...)
	if err != nil {
		return asOf, err
	}
	if _, err := c.Client.Hold(ctx, append(slices.Clip(options), client.At(asOf.Version))...); err == nil {
		*c.held = append(*c.held, asOf.Version)
	}
	return asOf, nil
}

// report is what a command found. It is encoded as JSON, or prints itself.
type report interface{ print(*printer) }

const mirrorFlag = "mirror"

// reading is versioned, with a flag that names the version by its time.
func (a app) reading(cmd *cobra.Command, run func(call) (report, error)) *cobra.Command {
	at, name := new(moment), atFlag
	if cmd.Flags().Lookup(name) != nil { // That of next-hop names a switch.
		name = "at-time"
	}
	a.versioned(cmd, at, run)
	cmd.Flags().Var(at, name, "read the version of this `TIME`, such as 03:12, from a mirror's archive")
	for _, other := range []string{"from", "version", "linearizable"} {
		cmd.MarkFlagsMutuallyExclusive(other, name)
	}
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		if at.IsZero() || cmd.Flags().Changed(mirrorFlag) {
			return nil
		}
		return cmd.Flags().Set(mirrorFlag, config.DefaultMirrorAddress)
	}
	return cmd
}

// versioned is running, with flags that say which version to read, and from whom.
func (a app) versioned(cmd *cobra.Command, at *moment, run func(call) (report, error)) *cobra.Command {
	version := cmd.Flags().Uint64("version", 0, "read this recent version instead of the newest")
	from := cmd.Flags().String("from", "", "ask only this controller; routes and freshness are then its word alone")
	cmd.Flags().String(mirrorFlag, "", "ask only the mirror at this `ADDRESS`; with an archive it has past versions too")
	linearizable := cmd.Flags().Bool("linearizable", false, "see everything that was saved before the command began, or fail")
	cmd.MarkFlagsMutuallyExclusive("from", mirrorFlag)
	cmd.MarkFlagsMutuallyExclusive("version", "linearizable")
	return a.running(cmd, func(c call) (report, error) {
		if err := c.resolve(*at, version); err != nil {
			return nil, err
		}
		c.options = []client.ReadOption{client.At(*version), client.From(*from)}
		if *linearizable {
			c.options = append(c.options, client.Linearizable())
		}
		return run(c)
	})
}

// running makes cmd open the cluster, call run, and print its report.
// Run may return a report beside an error, and then both are shown.
func (a app) running(cmd *cobra.Command, run func(call) (report, error)) *cobra.Command {
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		var alarms alarms
		defer alarms.print(cmd.ErrOrStderr())
		options := append([]client.Option{client.WithAlarm(alarms.add)}, a.options...)
		if address, _ := cmd.Flags().GetString(mirrorFlag); address != "" {
			options = append(options, client.WithMirror(address))
		}
		c, err := client.Open(a.configPath(), options...)
		if err != nil {
			return err
		}
		defer c.Close()
		var held []uint64
		found, err := run(call{c, cmd.Context(), args, nil, *asJSON, cmd.OutOrStdout(), cmd.ErrOrStderr(), &held})
		for _, version := range held {
			c.Release(version)
		}
		if found == nil {
			return err
		}
		return cmp.Or(err, show(cmd.OutOrStdout(), found, *asJSON))
	}
	return cmd
}

func jsonFlag(cmd *cobra.Command) *bool { return cmd.Flags().Bool("json", false, "print JSON") }

func show(out io.Writer, r report, asJSON bool) error {
	if asJSON {
		encoder := json.NewEncoder(out)
		encoder.SetIndent("", "  ")
		encoder.SetEscapeHTML(false)
		return encoder.Encode(r)
	}
	p := newPrinter(out)
	r.print(p)
	return p.Flush()
}

// alarms keeps the first few of the client's alarms.
type alarms struct {
	mu   sync.Mutex
	list []string
}

func (a *alarms) add(err error) {
	const most = 8
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.list) < most && !slices.Contains(a.list, err.Error()) {
		a.list = append(a.list, err.Error())
	}
}

func (a *alarms) print(w io.Writer) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, alarm := range a.list {
		_, _ = fmt.Fprintln(w, "warning:", harmless(alarm))
	}
}

// tag is the part of every report that says which version it is of.
type tag struct {
	Version uint64    `json:"version"`
	Stale   bool      `json:"stale"`
	AgeMS   int64     `json:"age_ms"`
	Time    time.Time `json:"time"`
	Root    string    `json:"root"`
}

func tagOf(asOf client.AsOf) tag {
	return tag{asOf.Version, asOf.Stale, asOf.Age.Milliseconds(), asOf.Time.UTC(), hex.EncodeToString(asOf.Root[:])}
}

func (t tag) print(p *printer) {
	p.line("%s", lookup.Tag(t.Version, t.Stale, time.Duration(t.AgeMS)*time.Millisecond))
}
