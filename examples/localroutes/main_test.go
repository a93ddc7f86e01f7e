package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/mirror"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/token"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/lab/kit/tools"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const switches = 10

var regions, roles = []string{"west", "east"}, []string{"edge", "core", "firewall"}

func name(sw int) string { return "s" + strconv.Itoa(sw) }

// ring has chords, two regions, and a firewall in each.
func ring(rng *rand.Rand) *netfile.Network {
	n := &netfile.Network{Policies: []netfile.Policy{{FromRegion: "west", ToRegion: "east", Via: netfile.Firewall}}}
	for sw := range switches {
		n.Switches = append(n.Switches, netfile.Switch{Name: name(sw), Region: regions[2*sw/switches], Role: netfile.Role(roles[sw%5%3])})
		for _, hops := range []int{1, 3} {
			n.Links = append(n.Links, netfile.Link{A: name(sw), APort: fmt.Sprint("+", hops), B: name((sw + hops) % switches), BPort: fmt.Sprint("-", hops), Cost: 1 + rng.Uint32N(20)})
		}
	}
	return n
}

// stir certifies a change of a kind that can move routes.
func stir(cluster *standin.Cluster, links []netfile.Link, rng *rand.Rand, step int) {
	l := links[rng.IntN(len(links))]
	switch step % 8 {
	case 0, 1:
		cluster.PortDown(l.A, l.APort)
	case 2, 3:
		cluster.LinkUp(l.A, l.APort, l.B, l.BPort, l.Cost+rng.Uint32N(20))
	case 4:
		from := rng.IntN(2)
		policy := &pb.PlanPolicy{FromRegion: regions[from], ToRegion: regions[1-from], ViaRole: roles[1+rng.IntN(2)]}
		if step%16 == 4 {
			policy.ViaRole += ";edge"
		}
		if old := cluster.Head.View.Plan().Policies(); len(old) == 2 {
			policy.ViaRole = ""
		}
		cluster.Change(&pb.PlanEdit{Policies: []*pb.PlanPolicy{policy}})
	case 5:
		cluster.Change(&pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{{Name: name(1 + rng.IntN(switches-2)), Region: regions[rng.IntN(2)], Role: roles[rng.IntN(3)]}}})
	case 6:
		cluster.Change(&pb.PlanEdit{Drains: []*pb.PlanDrain{{Target: &pb.PlanPort{Switch: rng.Uint32N(switches)}, Until: cluster.Head.Header.Time + time.Minute.Microseconds()}}})
	default: // Some switches fall silent, and the drain runs out.
		for heard, i := rng.Perm(switches)[:switches/2], 0; i < 6; i++ {
			cluster.Publish(cluster.Pause(50 * time.Second))
			for _, sw := range heard {
				cluster.Heartbeat(name(sw))
			}
		}
	}
}

// printed is what a program has said last of each pair, without the path.
type printed struct {
	lines chan string
	costs map[string]string
}

func listen(out io.Reader) printed {
	p := printed{make(chan string, 1<<16), map[string]string{}}
	go func() {
		for lines := bufio.NewScanner(out); lines.Scan(); {
			p.lines <- lines.Text()
		}
	}()
	return p
}

func (p printed) await(t *testing.T, who string, want map[string]string) {
	t.Helper()
	for hung := time.After(time.Minute); !maps.Equal(p.costs, want); {
		select {
		case line := <-p.lines:
			parts := strings.Split(line, ": ")
			p.costs[parts[1]], _, _ = strings.Cut(parts[2], " by ")
		case <-hung:
			t.Fatalf("%s has\n%v, and Cairn\n%v", who, p.costs, want)
		}
	}
}

func TestBothExamplesAgreeWithCairnsCosts(t *testing.T) {
	tools.Need(t, "python3")
	rng := rand.New(rand.NewPCG(5, 5))
	network := ring(rng)
	cluster := standin.New(t, network)
	var pairs []client.Pair
	var ends []string
	for i := range switches * switches {
		pairs, ends = append(pairs, client.Pair{Src: name(i / switches), Dst: name(i % switches)}), append(ends, name(i/switches), name(i%switches))
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)

	out, in := io.Pipe()
	running.Go(func() {
		if err := run(t.Context(), cluster.Config, ends, in); !errors.Is(err, context.Canceled) {
			t.Error(err)
		}
		_ = in.Close()
	})
	conf := must.Get(config.LoadMirror(cluster.Config))
	conf.Listen = "127.0.0.1:0"
	m := must.Get(mirror.Open(conf, slog.New(slog.DiscardHandler)))
	running.Go(func() { _ = m.Run(t.Context()) })
	python := exec.CommandContext(t.Context(), "python3", append([]string{"localroutes.py", m.Address()}, ends...)...)
	python.Env = append(python.Environ(), "CAIRN_TOKEN="+token.New(conf.Key, conf.Lineage.Cluster(), conf.Key.Public().Array(), time.Now().Add(time.Hour)))
	python.Stderr = t.Output()
	programs := map[string]printed{"Go": listen(out), "Python": listen(must.Get(python.StdoutPipe()))}
	must.Pass(t, python.Start())
	t.Cleanup(func() { _ = python.Wait() })

	c := must.Get(client.Open(cluster.Config))
	defer c.Close()
	waypoints, unvouched := 0, 0
	for step := range 48 {
		stir(cluster, network.Links, rng, step)
		want := map[string]string{}
		for i, route := range must.Get(c.Routes(t.Context(), pairs, client.At(cluster.Head.Header.Version()))) {
			text := "no route"
			if route.Found {
				text = fmt.Sprint("cost ", route.Cost)
			}
			want[pairs[i].Src+" to "+pairs[i].Dst] = text
			waypoints, unvouched = waypoints+max(route.Waypoint, 0), unvouched+len(route.Unvouched)
		}
		for who, p := range programs {
			p.await(t, who, want)
		}
	}
	if waypoints == 0 || unvouched == 0 {
		t.Errorf("the routes had %d waypoints and %d unvouched links, so they showed too little", waypoints, unvouched)
	}
}

func TestARouteIsPrintedAgainWhenItTurnsStaleOrFresh(t *testing.T) {
	var out strings.Builder
	routes := table{pairs: [][]string{{"a", "b"}}, shown: []string{""}, out: &out}
	for version, stale := range []bool{true, true, false, false, true} {
		must.Pass(t, routes.print(newGraph(client.Network{}), client.AsOf{Version: uint64(version), Stale: stale}))
	}
	if want := "version 0: a to b: no route (stale)\nversion 2: a to b: no route\nversion 4: a to b: no route (stale)\n"; out.String() != want {
		t.Errorf("it prints %q", out.String())
	}
}
