package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	switchside "github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/lab/drill/node/wire"
	"github.com/cairn-sdn/cairn/lab/drill/wan"
	"github.com/cairn-sdn/cairn/lab/kit/rig"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// child is a node as its parent sees it.
type child struct {
	orders io.WriteCloser
	stop   func() error

	mu     sync.Mutex
	events []wire.Event
}

// Write takes one line.
func (c *child) Write(line []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.events = append(c.events, wire.Event{})
	return len(line), json.Unmarshal(line, &c.events[len(c.events)-1])
}

func (c *child) told(match func(wire.Event) bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.ContainsFunc(c.events, match)
}

func (c *child) acted(act string) bool {
	return c.told(func(e wire.Event) bool { return e.Acts[act] > 0 })
}

type cluster struct {
	*rig.Rig
	t        *testing.T
	children map[string]*child
}

// slots bounds the clusters that run at once, which would otherwise starve each other.
var slots = make(chan struct{}, 4)

func newCluster(t *testing.T) *cluster {
	t.Parallel()
	slots <- struct{}{}
	t.Cleanup(func() { <-slots })
	c := &cluster{rig.New(t, 7), t, map[string]*child{}}
	for _, name := range c.Names {
		c.start(name)
	}
	c.AwaitReady(c.Names...)
	c.StartSwitches()
	c.AwaitSaved()
	return c
}

func (c *cluster) start(name string) {
	in, out := io.Pipe()
	c.t.Cleanup(func() { _ = out.Close() })
	child := &child{orders: out}
	o := Options{
		Config: c.Config(name), RoundTrips: wan.RoundTrips{2 * time.Millisecond, 4 * time.Millisecond, 5 * time.Millisecond},
		In: in, Out: child, Log: c.t.Output(),
	}
	child.stop, c.children[name] = c.Go(func(ctx context.Context) error { return Run(ctx, o) }), child
}

func (c *cluster) stop(name string) {
	if err := c.children[name].stop(); err != nil {
		c.t.Fatal(err)
	}
}

// order gives the order to each member of its group.
func (c *cluster) order(action wire.Action, arg string, group ...string) {
	c.Robbed = c.Robbed || strings.HasSuffix(arg, ":w1")
	for _, name := range group {
		sent, child := time.Now(), c.children[name]
		fmt.Fprintln(child.orders, wire.Order{Action: action, Arg: arg, Group: group})
		c.await(name+" to obey", func() bool {
			return child.told(func(e wire.Event) bool { return e.Kind == wire.Obeyed && !e.At.Before(sent) })
		})
	}
}

func (c *cluster) await(what string, done func() bool) {
	c.t.Helper()
	c.Until(func() error {
		if !done() {
			return errors.New("waited in vain for " + what)
		}
		return nil
	})
}

func (c *cluster) awaitAct(name, act string) {
	c.t.Helper()
	c.await(name+" to "+act, func() bool { return c.children[name].acted(act) })
}

// inLine returns the controllers in the order in which they lead, the present leader first.
func (c *cluster) inLine() []string {
	i := slices.Index(c.Names, c.AwaitStatus("c7", func(s *pb.ServerStatus) bool { return s.Leader != "" }).Leader)
	return slices.Concat(c.Names[i:], c.Names[:i])
}

// lieAsLeaders makes the leader and its successor lie, and waits until one has acted. On a busy
// machine the lead may just have passed on, so it hands the lead round until it is theirs again.
func (c *cluster) lieAsLeaders(lie, act string) (liars, honest []string) {
	line := c.inLine()
	liars, honest = line[:2], line[2:]
	c.order(wire.Lie, lie, liars...)
	c.await("a leader to "+act, func() bool {
		leader := c.inLine()[0]
		time.Sleep(2 * actsEvery)
		acted := c.children[liars[0]].acted(act) || c.children[liars[1]].acted(act)
		if !acted && slices.Contains(honest, leader) {
			c.stop(leader)
			c.start(leader)
		}
		return acted
	})
	return liars, honest
}

func (c *cluster) convicted() (names []string) {
	c.Until(func() error {
		accusations, _, err := c.Client.Accusations(c.t.Context())
		for _, a := range accusations {
			names = append(names, a.Controller)
		}
		return err
	})
	slices.Sort(names)
	return slices.Compact(names)
}

// checkPromises checks that writes go on, that reads are right, and that nobody honest is convicted.
func (c *cluster) checkPromises(honest []string) {
	c.t.Helper()
	c.AwaitSaved()
	c.AwaitRoute()
	c.CheckSaved(honest...)
	if convicted := c.convicted(); slices.ContainsFunc(honest, func(name string) bool { return slices.Contains(convicted, name) }) {
		c.t.Fatalf("%v are convicted, and %v are honest", convicted, honest)
	}
}

func TestProvableLiesConvictFollowers(t *testing.T) {
	for _, lie := range []string{"forge", "replay", "equivocate"} {
		t.Run(lie, func(t *testing.T) {
			c := newCluster(t)
			line := c.inLine()
			liars := slices.Sorted(slices.Values(line[5:]))
			c.order(wire.Lie, lie, liars...)
			c.await("both convictions", func() bool { return slices.Equal(c.convicted(), liars) })
			c.awaitAct(liars[0], lie)
			c.checkPromises(line[:5])
		})
	}
}

func TestAForgerThatFloodsIsConvicted(t *testing.T) {
	c := newCluster(t)
	line := c.inLine()
	c.order(wire.Lie, "flood", line[6])
	c.order(wire.Lie, "forge", line[6])
	c.await("its conviction", func() bool { return slices.Equal(c.convicted(), line[6:]) })
	c.checkPromises(line[:6])
}

func TestTwoBadLeadersInARow(t *testing.T) {
	for lie, act := range map[string]string{
		"forge": "forge", "replay": "replay", "equivocate": "equivocate/cut",
		"slow:2000": "slow", "creep": "creep", "censor": "censor", "censor:one": "censor", "dark": "dark", "mute": "mute",
		"tease": "tease", "hoard": "hoard", "echo": "echo",
		"outrun": "outrun/run", "postdate": "postdate/cut", "jam:w1": "jam/resignation", "pad": "pad/cut",
		"rush": "rush", "shuffle": "shuffle", "freeze": "freeze",
	} {
		t.Run(lie, func(t *testing.T) {
			c := newCluster(t)
			liars, honest := c.lieAsLeaders(lie, act)
			switch lie {
			case "dark", "mute", "hoard", "echo", "pad", "creep", "tease": // They need not cost a leader its term.
			default:
				c.AwaitStatus(honest[0], func(s *pb.ServerStatus) bool { return !slices.Contains(liars, s.Leader) })
			}
			c.checkPromises(honest)
		})
	}
}

func TestLyingLanesStopNothingAndConvictNobody(t *testing.T) {
	for _, lies := range [][]string{{"partial", "phantom"}, {"rival"}, {"gaps"}, {"stuff:w1", "behind"}} {
		t.Run(strings.Join(lies, "+"), func(t *testing.T) {
			c := newCluster(t)
			line := c.inLine()
			for _, lie := range lies {
				c.order(wire.Lie, lie, line[5:]...)
			}
			// Only a liar that is a switch's home has batches of its own to keep back.
			act, _, _ := strings.Cut(lies[len(lies)-1], ":")
			c.awaitAct(line[5], act)
			c.checkPromises(c.Names)
		})
	}
}

func TestJunkIsHeldAgainstItsSenders(t *testing.T) {
	for lie, act := range map[string]string{"flood": "flood", "accuse": "accuse/proof"} {
		t.Run(lie, func(t *testing.T) {
			c := newCluster(t)
			line := c.inLine()
			c.order(wire.Lie, lie, line[5:]...)
			c.awaitAct(line[5], act)
			status := c.AwaitStatus(line[0], func(s *pb.ServerStatus) bool { return len(s.Offences) >= 2 })
			for _, o := range status.Offences[:2] {
				if !slices.Contains(line[5:], o.Who) {
					t.Errorf("blamed: %v", o)
				}
			}
			c.checkPromises(line[:5])
		})
	}
}

func TestLiesToReadersAreToldAndNotBelieved(t *testing.T) {
	c := newCluster(t)
	// The liars are two of one switch's three homes, which is the worst that a switch can meet.
	homes := switchside.Homes(c.Plan.Roster(), c.Switches[0].Public(), nil)
	liars := []string{homes[0].Name, homes[1].Name}
	honest := slices.DeleteFunc(slices.Clone(c.Names), func(name string) bool { return slices.Contains(liars, name) })
	c.AwaitRoute(client.From(liars[0]))
	c.order(wire.Lie, "bad-route", liars...)
	c.await("a route round the firewall", func() bool {
		route, err := c.Client.Route(t.Context(), "w1", "e1", client.From(liars[0]))
		return err == nil && slices.Equal(route.Path, []string{"w1", "w2", "e1"})
	})
	// A liar can forge a receipt only for a report that it was sent, and a switch may never leave a quick, honest home.
	c.stop(homes[2].Name)
	c.await("a forged receipt to be refused", func() bool {
		return slices.ContainsFunc(homes[:2], func(liar *cert.Member) bool {
			return c.children[liar.Name].acted("bad-route/receipt") && c.Troubled(liar.ID)
		})
	})
	c.start(homes[2].Name)
	c.checkPromises(honest)

	c.order(wire.Honest, "", liars...)
	c.order(wire.Lie, "stale-read", liars...)
	old := c.AwaitStatus(liars[0], func(s *pb.ServerStatus) bool { return !s.Stale }).Version
	c.AwaitStatus(honest[0], func(s *pb.ServerStatus) bool { return s.Version > old+10 })
	c.AwaitStatus(liars[0], func(s *pb.ServerStatus) bool { return !s.Stale && s.Version == old })
	c.await("a read past the liars' version", func() bool {
		asOf, err := c.Client.Version(t.Context())
		return err == nil && !asOf.Stale && asOf.Version > old+10
	})
	c.checkPromises(honest)
}

func TestAWipedControllerCatchesUpPastBadSnapshots(t *testing.T) {
	c := newCluster(t)
	c.AwaitStatus("c1", func(s *pb.ServerStatus) bool { return s.Version > 100 })
	c.order(wire.Lie, "bad-snapshot", "c2", "c3")
	// It does not ask every peer each time.
	c.await("a wrong reply", func() bool {
		c.stop("c1")
		if err := os.RemoveAll(filepath.Join(c.Dir, "c1", config.DataFolder)); err != nil {
			t.Fatal(err)
		}
		c.start("c1")
		c.AwaitReady("c1")
		return c.children["c2"].acted("bad-snapshot/reply") || c.children["c3"].acted("bad-snapshot/reply")
	})
	c.checkPromises([]string{"c1", "c4", "c5", "c6", "c7"})
}

func TestASplitTurnsBothSidesStaleAndHeals(t *testing.T) {
	c := newCluster(t)
	cut := time.Now()
	c.order(wire.Isolate, "", c.Names[:3]...)
	for name, child := range c.children {
		c.await(name+" to turn stale", func() bool {
			return child.told(func(e wire.Event) bool { return e.Kind == wire.FreshChanged && !e.Fresh && e.At.After(cut) })
		})
	}
	c.order(wire.Heal, "", c.Names[:3]...)
	c.checkPromises(c.Names)
}

func TestANodeObeysFromTheStartAndEndsWithItsInput(t *testing.T) {
	r, out := rig.New(t, 4), new(child)
	run := func(input string, orders ...wire.Order) error {
		return Run(t.Context(), Options{Config: r.Config("c1"), Orders: orders, In: strings.NewReader(input), Out: out, Log: io.Discard})
	}
	if err := run(`{"action":"heal"}`); err != nil || !out.told(func(e wire.Event) bool { return e.Kind == wire.Obeyed }) {
		t.Errorf("got %v and %v", err, out.events)
	}
	if err := run("lie slow"); err == nil || !strings.Contains(err.Error(), "is not an order") {
		t.Errorf("a bad line gave %v", err)
	}
	if err := run("", wire.Order{Action: wire.Lie, Arg: "fib"}); err == nil || !strings.Contains(err.Error(), "fib") {
		t.Errorf("a bad lie gave %v", err)
	}
}
