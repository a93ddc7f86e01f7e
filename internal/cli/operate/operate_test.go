package operate

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/query/health"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

var update = flag.Bool("update", false, "rewrite the transcripts in testdata")

// cluster stands for honest controllers that were founded from the file run/plan.
type cluster struct {
	plan      *plan.Plan
	version   uint64
	stale     bool
	skew      time.Duration
	readerKey string
	// down has an end of each link that is not up.
	down []netfile.Port
	// priced has the first end of each link whose cost is its own.
	priced []netfile.Port
	// conditions has those of the switches that do not simply forward.
	conditions map[string]client.Conditions
	// cabled has links that are up, whether planned or not.
	cabled []*client.Link
	// written has the applications' services.
	written []plan.Service
	// switches has those of which the view says anything.
	switches []*client.Switch
	// tables is what Tables last gave.
	tables *view.View
	// via answers for the services at a switch or port.
	via func(sw, port string) ([]*client.ServiceStatus, error)
	// holds counts those that have not been released.
	holds int
	// clocks has the controllers' times of day.
	clocks map[string]int64
	// dead names the controllers that do not answer.
	dead []string
	// meanwhile runs once, just after the next read of the head.
	meanwhile func()
	// overtake runs once, just before the next change arrives.
	overtake func()
}

func (c *cluster) connect() (*Connection, error) {
	reader, err := config.ReadKey[keys.Reader](cmp.Or(c.readerKey, "run/key"))
	if err == nil && c.plan == nil {
		var genesis []byte
		if genesis, err = os.ReadFile("run/plan"); err == nil {
			c.plan, err = plan.ParseGenesis(genesis)
		}
	}
	return &Connection{c, reader.Public(), func() {}, func(*plan.Change) error { return nil }, "run/receipts"}, err
}

func (c *cluster) Membership() client.Membership {
	r := c.plan.Roster()
	return client.Membership{Epoch: r.Epoch, F: r.F(), Quorum: r.Quorum()}
}

// Plan takes any option to ask for a linearizable read.
func (c *cluster) Plan(_ context.Context, options ...client.ReadOption) (*plan.Plan, client.AsOf, error) {
	if c.stale && len(options) > 0 {
		return nil, client.AsOf{}, client.ErrUnavailable
	}
	return c.plan, client.AsOf{Version: c.version, Stale: c.stale, Time: time.UnixMicro(c.plan.Founded()).Add(c.skew)}, nil
}

func (c *cluster) PlanHead(ctx context.Context, _ ...client.ReadOption) (*plan.Head, client.AsOf, error) {
	p, asOf, err := c.Plan(ctx)
	if meanwhile := c.meanwhile; meanwhile != nil {
		c.meanwhile = nil
		meanwhile()
	}
	return p.Head(), asOf, err
}

func (c *cluster) HeadAt(context.Context, uint64) (*plan.Head, error) {
	return nil, errors.New("the version has gone")
}

func (c *cluster) Written(context.Context, *plan.Plan, ...client.ReadOption) ([]plan.Service, error) {
	return c.written, nil
}

func (c *cluster) AllConditions(context.Context, ...client.ReadOption) (map[string]client.Conditions, client.AsOf, error) {
	all := map[string]client.Conditions{}
	for sw := range ident.Switch(c.plan.NumSwitches()) {
		all[c.plan.Switch(sw).Name] = client.Conditions{Forwards: true}
	}
	maps.Copy(all, c.conditions)
	return all, client.AsOf{}, nil
}

func (c *cluster) Accusations(context.Context, ...client.ReadOption) ([]*client.Accusation, client.AsOf, error) {
	return nil, client.AsOf{}, nil
}

func (c *cluster) Controllers(context.Context) (all []client.Controller) {
	for _, m := range c.plan.Roster().Members {
		all = append(all, client.Controller{Name: m.Name, Site: m.Site})
		if !slices.Contains(c.dead, m.Name) {
			all[len(all)-1].Status = &pb.ServerStatus{Phase: health.Voting, Clock: c.clocks[m.Name]}
		}
	}
	return all
}

func (c *cluster) Network(ctx context.Context, _ ...client.ReadOption) (network client.Network, asOf client.AsOf, err error) {
	p, asOf, err := c.Plan(ctx)
	for _, l := range p.Network().Links {
		up := !slices.Contains(c.down, l.Ends()[0]) && !slices.Contains(c.down, l.Ends()[1])
		network.Links = append(network.Links, &client.Link{
			A: l.A, APort: l.APort, B: l.B, BPort: l.BPort, Cost: l.Cost, Floor: l.Cost, Up: up,
			PlanCost: !slices.Contains(c.priced, l.Ends()[0]),
		})
	}
	network.Links, network.Switches = append(network.Links, c.cabled...), c.switches
	return network, asOf, err
}

func (c *cluster) Hold(ctx context.Context, options ...client.ReadOption) (client.AsOf, error) {
	_, asOf, err := c.Plan(ctx, options...)
	c.holds++
	return asOf, err
}

func (c *cluster) Release(uint64) { c.holds-- }

func (*cluster) IsSaved(context.Context, uint64) bool { return false }

func (c *cluster) SubmitChange(_ context.Context, body []byte) (err error) {
	if overtake := c.overtake; overtake != nil {
		c.overtake = nil
		overtake()
	}
	if c.stale {
		return errors.New("no quorum")
	}
	now, handed := time.UnixMicro(c.plan.Founded()).Add(c.skew), must.Get(plan.ParseChange(body))
	if !handed.OnCall { // As the client does.
		handed.Submit(must.Get(config.ReadKey[keys.Reader](cmp.Or(c.readerKey, "run/key"))), now)
		body = handed.Bytes()
	}
	if err = cmp.Or(c.plan.VerifyChange(body), c.plan.Admit(body, now.UnixMicro())); err == nil {
		c.plan, err = c.plan.Apply(body)
		c.version++
	}
	return err
}

// random matches what differs from run to run: keys, hashes and times.
var random = regexp.MustCompile(`\b(?:switch|controller|operator|oncall|reader):[\w-]{43}|\b[0-9a-f]{12,64}\b|\d{4}-\d\d-\d\dT[\d:.]+Z`)

// session plays a transcript. It names each random value after its kind and first appearance.
type session struct {
	t       *testing.T
	cluster cluster
	seen    map[string][]string
}

func (s *session) hide(text string) string {
	return random.ReplaceAllStringFunc(text, func(value string) string {
		kind, _, isKey := strings.Cut(value, ":")
		if strings.Contains(kind, "T") {
			return "<time>"
		} else if !isKey {
			kind, value = "hash", value[:12]
		}
		if !slices.Contains(s.seen[kind], value) {
			s.seen[kind] = append(s.seen[kind], value)
		}
		return fmt.Sprintf("<%s%d>", kind, slices.Index(s.seen[kind], value)+1)
	})
}

// run runs one line: a command of cairnctl, or one of a few that set the scene.
func (s *session) run(line string) (output string, err error) {
	for kind, values := range s.seen {
		for i, value := range values {
			line = strings.ReplaceAll(line, fmt.Sprintf("<%s%d>", kind, i+1), value)
		}
	}
	args := strings.Fields(line)
	switch args[0] {
	case "write": // write FILE LINE...
		_ = os.MkdirAll(filepath.Dir(args[1]), 0o700)
		return "", os.WriteFile(args[1], []byte(strings.Join(args[2:], "\n")+"\n"), 0o600)
	case "cat":
		content, err := os.ReadFile(args[1])
		return string(content), err
	case "cp":
		content, err := os.ReadFile(args[1])
		_ = os.MkdirAll(filepath.Dir(args[2]), 0o700)
		return "", errors.Join(err, os.WriteFile(args[2], content, 0o600))
	case "rm":
		return "", os.RemoveAll(args[1])
	case "ls":
		names, err := filepath.Glob(args[1])
		return strings.Join(names, " ") + "\n", err
	case "as": // as KEY: read with that key from now on
		s.cluster.readerKey = args[1]
		return "", nil
	case "priced": // priced SWITCH PORT
		s.cluster.priced = append(s.cluster.priced, netfile.Port{Switch: args[1], Name: args[2]})
		return "", nil
	case "down": // down SWITCH PORT
		s.cluster.down = append(s.cluster.down, netfile.Port{Switch: args[1], Name: args[2]})
		return "", nil
	case "wait": // wait DURATION, by block time
		passed, err := time.ParseDuration(args[1])
		s.cluster.skew += passed
		return "", err
	case "quorum":
		s.cluster.stale = args[1] == "lost"
		return "", nil
	}
	var out bytes.Buffer
	root := &cobra.Command{Use: "cairnctl", SilenceErrors: true, SilenceUsage: true}
	root.AddCommand(append(Setup(), Commands(s.cluster.connect)...)...)
	root.AddCommand(Simulate(s.cluster.connect))
	root.SetArgs(args[1:])
	root.SetOut(&out)
	root.SetErr(&out)
	err = root.ExecuteContext(s.t.Context())
	return out.String(), err
}

// TestTranscripts replays each file in testdata. Lines that start with "$ " are commands, those with
// "# " are comments, and the rest are what the commands must print.
func TestTranscripts(t *testing.T) {
	testdata, err := filepath.Abs("testdata")
	paths, _ := filepath.Glob(filepath.Join(testdata, "*.txt"))
	if err != nil || len(paths) == 0 {
		t.Fatal("no transcripts", err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			want, err := os.ReadFile(path)
			t.Chdir(t.TempDir())
			if err := errors.Join(err, os.CopyFS("net", os.DirFS(filepath.Join(testdata, "net")))); err != nil {
				t.Fatal(err)
			}
			got := (&session{t: t, seen: map[string][]string{}}).play(string(want))
			if *update {
				if err := os.WriteFile(path, []byte(got), 0o644); err != nil {
					t.Fatal(err)
				}
			} else if got != string(want) {
				t.Errorf("the transcript differs; run with -update and read the diff:\n%s", got)
			}
		})
	}
}

func (s *session) play(transcript string) string {
	var got strings.Builder
	for line := range strings.Lines(transcript) {
		if strings.HasPrefix(line, "# ") {
			got.WriteString("\n" + line)
		}
		command, ok := strings.CutPrefix(line, "$ ")
		if !ok {
			continue
		}
		command, _, quiet := strings.Cut(command, "> /dev/null")
		output, err := s.run(command)
		if quiet {
			output = ""
		}
		if err != nil {
			output += fmt.Sprintf("error: %v\n", err)
		}
		got.WriteString(line + s.hide(output))
	}
	return strings.TrimPrefix(got.String(), "\n")
}
