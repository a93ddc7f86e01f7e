package read

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/cli/provision"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
)

func (a app) servicePut() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "put FILE --key KEY",
		Short: "Add or replace an application's services",
		Long: fmt.Sprintf(`Put saves the rows of a services.csv, or of standard input for -, and returns once it has verified the receipts.
Up to %d rows hold or fail together. A longer file is checked whole, and then saved in parts.
A row that changes nothing keeps its revision, so put can safely be run again.
A service is saved before its switches have its rules. With --wait, put returns only once they have reported them.`, client.MaxOperations),
		Args: cobra.ExactArgs(1),
	}
	return a.writing(cmd, "put", waitingFlags(cmd), readPuts)
}

// readPuts reads the services.csv that a command names.
func readPuts(cmd *cobra.Command, args []string) (provision.Batch, error) {
	name, read := args[0], os.ReadFile
	if name == "-" {
		name, read = "standard input", func(string) ([]byte, error) { return io.ReadAll(cmd.InOrStdin()) }
	}
	text, err := read(name)
	if err != nil {
		return nil, err
	}
	if bytes.HasPrefix(text, []byte("secret-")) { // An error about its header would quote it.
		return nil, fmt.Errorf("%s holds a private key, and no services", name)
	}
	return provision.Puts(bytes.NewReader(text), name)
}

func (a app) serviceRemove() *cobra.Command {
	return a.writing(&cobra.Command{
		Use:   "remove NAME... --key KEY",
		Short: "Remove an application's services",
		Long:  "Remove makes sure that the application has no service with any of the names. It can safely be run again, so a name that it lacks gets only a warning.",
		Args:  cobra.MinimumNArgs(1),
	}, "removed or already gone", new(waiting), func(_ *cobra.Command, names []string) (batch provision.Batch, _ error) {
		for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
			if err := netfile.CheckName(name); err != nil {
				return nil, fmt.Errorf("a service's name: %w", err)
			}
			batch = append(batch, provision.Item{Operation: &client.Operation{Remove: name}})
		}
		return batch, nil
	})
}

// waiting says whether a command waits until its write is in force.
type waiting struct {
	wanted  bool
	timeout time.Duration
}

func waitingFlags(cmd *cobra.Command) *waiting {
	w := new(waiting)
	cmd.Flags().BoolVar(&w.wanted, "wait", false, "wait until every service is in force, or fail and say why one is not")
	cmd.Flags().DurationVar(&w.timeout, "timeout", 30*time.Second, "how long --wait waits")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if cmd.Flags().Changed("timeout") && (!w.wanted || w.timeout <= 0) {
			return errors.New("--timeout needs --wait, and a time above 0")
		}
		return nil
	}
	return w
}

// follow warns of saved services that will stay down. If it is to wait, it returns a version by which all were in force.
func (w *waiting) follow(c call, batch provision.Batch, key keys.Private[keys.Application], tally provision.Tally) (uint64, error) {
	c.warnOfHandOvers(batch, key.Public())
	if !w.wanted || len(batch) == 0 {
		return 0, nil
	}
	ctx, cancel := context.WithTimeout(c.ctx, w.timeout)
	defer cancel()
	version, err := batch.Wait(ctx, c.Client, key, tally)
	if err != nil {
		return 0, fmt.Errorf("it is saved, but %w", err)
	}
	return version, nil
}

// asApplication gives cmd the flag for an application's key.
func (a app) asApplication(cmd *cobra.Command, run func(call, keys.Private[keys.Application]) (report, error)) *cobra.Command {
	keyPath := cmd.Flags().String("key", "", "the application's key `FILE`")
	_ = cmd.MarkFlagRequired("key") // The flag exists.
	return a.running(cmd, func(c call) (report, error) {
		key, err := config.ReadKey[keys.Application](*keyPath)
		if err != nil {
			return nil, err
		}
		return run(c, key)
	})
}

// writing makes cmd save a batch as an application.
func (a app) writing(cmd *cobra.Command, done string, w *waiting, gather func(*cobra.Command, []string) (provision.Batch, error)) *cobra.Command {
	revision := cmd.Flags().Uint64("if-revision", 0, "change nothing unless each service has this revision; 0 means that it must not exist")
	return a.asApplication(cmd, func(c call, key keys.Private[keys.Application]) (report, error) {
		batch, err := gather(cmd, c.args)
		if err != nil {
			return nil, err
		}
		if err := c.checkRemovals(batch, key.Public()); err != nil {
			return nil, err
		}
		if cmd.Flags().Changed("if-revision") {
			for _, item := range batch {
				item.IfRevision = revision
			}
		}
		tally, err := batch.Save(c.ctx, c.Client, key)
		r := writeReport{Result: "applied", Saved: tally.Items, Unconfirmed: tally.Unconfirmed, Revision: tally.Revision, Version: tally.Version, done: done}
		if refused, ok := errors.AsType[*client.RefusedError](err); ok && c.asJSON {
			r.Result, r.Reason = resultText(refused.Result), refused.Reason
		} else if err != nil {
			return nil, err
		}
		if err == nil {
			if r.InForceAt, err = w.follow(c, batch, key, tally); err != nil {
				r.Reason = errors.Unwrap(err).Error()
			}
		}
		return r, err
	})
}

func (c call) warnOfHandOvers(batch provision.Batch, key keys.Public[keys.Application]) {
	if names, err := batch.WithoutHandOver(c.ctx, c.Client, key); err != nil {
		_, _ = fmt.Fprintln(c.progress, "warning: it is saved, but could not be checked against the policies:", err)
	} else if len(names) > 0 {
		_, _ = fmt.Fprintf(c.progress, "warning: %d will stay down, such as %s: %v\n", len(names), names[0], lawful.TakesTransit)
	}
}

// checkRemovals looks for slips in a list that is short enough to have been typed. To remove what is absent would succeed,
// so it refuses a list that names only services of the operators.
func (c call) checkRemovals(batch provision.Batch, key keys.Public[keys.Application]) error {
	const typed = 8
	operators := 0
	for _, item := range batch {
		if item.Put != nil || len(batch) > typed {
			break
		}
		if _, _, err := c.Revision(c.ctx, key.String(), item.Remove); !errors.Is(err, client.ErrNotFound) {
			continue
		}
		stays := ""
		if _, _, err := c.Revision(c.ctx, "", item.Remove); err == nil {
			if operators++; operators == len(batch) {
				return fmt.Errorf("%s is a service of the operators, which only 'cairnctl plan draft --remove-service' removes; nothing was sent", item.Remove)
			}
			stays = "; the operators' stays"
		}
		_, _ = fmt.Fprintf(c.progress, "warning: this key has no service named %s%s\n", item.Remove, stays)
	}
	return nil
}

func resultText(result fmt.Stringer) string {
	return strings.ToLower(strings.TrimPrefix(result.String(), "WRITE_RESULT_"))
}

type writeReport struct {
	Result      string `json:"result"`
	Reason      string `json:"reason,omitempty"`
	Saved       int    `json:"saved"`
	Unconfirmed int    `json:"unconfirmed,omitempty"`
	Revision    uint64 `json:"revision,omitempty"`
	Version     uint64 `json:"version"`
	// InForceAt is a version by which --wait saw every service in force.
	InForceAt uint64 `json:"in_force_at,omitempty"`

	done string
}

func (r writeReport) print(p *printer) {
	if r.Saved == 0 {
		p.line("no service is listed, so nothing was sent")
		return
	}
	revision := ""
	if r.Revision != 0 {
		revision = fmt.Sprint(", revision ", r.Revision)
	}
	p.line("saved at version %d%s; services %s: %d", r.Version, revision, r.done, r.Saved)
	if r.InForceAt != 0 {
		p.line("in force by version %d", r.InForceAt)
	}
}
