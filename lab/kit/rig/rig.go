// Package rig runs a small real cluster inside a test: controllers on loopback sockets, agents that
// never stop writing, and a verifying client. Its waits only turn a hang into a failure.
package rig

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/setup/install"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/drill/wan"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Network is the rig's network. Routes from w1 to e1 must pass fw, though a direct link is cheaper.
func Network() *netfile.Network {
	return &netfile.Network{
		Switches: []netfile.Switch{
			{Name: "w1", Region: "west", Role: netfile.Edge}, {Name: "w2", Region: "west", Role: netfile.Core},
			{Name: "fw", Region: "west", Role: netfile.Firewall}, {Name: "e1", Region: "east", Role: netfile.Edge},
		},
		Links: []netfile.Link{
			{A: "w1", APort: "1", B: "w2", BPort: "1", Cost: 10}, {A: "w2", APort: "2", B: "fw", BPort: "1", Cost: 10},
			{A: "fw", APort: "2", B: "e1", BPort: "1", Cost: 10}, {A: "w1", APort: "2", B: "e1", BPort: "2", Cost: 25},
		},
		Policies: []netfile.Policy{{FromRegion: "west", ToRegion: "east", Via: netfile.Firewall}},
	}
}

// Rig is a founded cluster.
type Rig struct {
	*bootstrap.Cluster
	// Robbed says that the key of w1 is stolen. Once its agent has contested that, routes start at w2.
	Robbed bool
	// Dir holds what cairnctl init would write.
	Dir    string
	Names  []string
	Client *client.Client
	// Spare is a free address.
	Spare string

	t       testing.TB
	writers []*writer
}

// New founds a cluster of n controllers. Nothing runs yet.
func New(t testing.TB, n int) *Rig {
	t.Helper()
	r := &Rig{Dir: t.TempDir(), t: t}
	host, port, err := wan.FreePorts(3*n + 1)
	must.Pass(r.t, err)
	controllers := bootstrap.Local(n)
	for i, c := range controllers {
		controllers[i], r.Names = bootstrap.At(c.Name, c.Site, host, port+3*i), append(r.Names, c.Name)
	}
	r.Spare = fmt.Sprintf("%s:%d", host, port+3*n)
	r.Cluster, err = bootstrap.New(Network(), bootstrap.Options{Controllers: controllers})
	must.Pass(r.t, err)
	must.Pass(r.t, install.Trial(r.Dir, r.Cluster))
	r.Client, err = client.Open(filepath.Join(r.Dir, config.ClientFile))
	must.Pass(r.t, err)
	t.Cleanup(r.Client.Close)
	return r
}

// Config returns the path of a controller's configuration.
func (r *Rig) Config(name string) string { return filepath.Join(r.Dir, name, config.ControllerFile) }

// Go runs a server until the test ends, or until stop is called, which returns what the server did.
// If it is never called, the server must return nil.
func (r *Rig) Go(run func(context.Context) error) (stop func() error) {
	ctx, cancel := context.WithCancel(context.Background())
	result, stopped := make(chan error, 1), false
	go func() { result <- run(ctx) }()
	stop = func() error {
		cancel()
		stopped = true
		return <-result
	}
	r.t.Cleanup(func() {
		if !stopped {
			must.Pass(r.t, stop())
		}
	})
	return stop
}

// Until calls check until it returns nil, and fails the test with its last error if it never does.
func (r *Rig) Until(check func() error) {
	r.t.Helper()
	must.Eventually(r.t, check)
}

// AwaitStatus returns a controller's status once it is as wanted.
func (r *Rig) AwaitStatus(name string, wanted func(*pb.ServerStatus) bool) (status *pb.ServerStatus) {
	r.t.Helper()
	r.Until(func() (err error) {
		if !slices.Contains(r.Client.Membership().Names, name) {
			_, _ = r.Client.Version(r.t.Context()) // A read brings any newer roster.
		}
		if status, err = r.Client.Controller(r.t.Context(), name); err == nil && !wanted(status) {
			status.Proof = nil
			err = fmt.Errorf("the status is not as wanted: %v", status)
		}
		return err
	})
	return status
}

// AwaitReady waits until each of the controllers votes and is fresh.
func (r *Rig) AwaitReady(names ...string) {
	r.t.Helper()
	for _, name := range names {
		r.AwaitStatus(name, func(s *pb.ServerStatus) bool { return s.Phase == "voting" && !s.Stale })
	}
}

// Change has the operators change the plan, and waits until that has committed.
func (r *Rig) Change(edit *pb.PlanEdit) {
	r.t.Helper()
	change, err := r.Sign(r.Plan, edit)
	must.Pass(r.t, err)
	next, err := r.Plan.After(change)
	must.Pass(r.t, err)
	r.Until(func() error {
		if p, _, err := r.Client.Plan(r.t.Context()); err == nil && p.Hash() == next.Hash() {
			return nil
		}
		return fmt.Errorf("the change has not committed; submitting it: %w", r.Client.SubmitChange(r.t.Context(), change.Bytes()))
	})
	r.Plan = next
}
