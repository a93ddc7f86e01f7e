//go:build linux

package main

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/cairn-sdn/cairn/lab/kit/must"
)

var (
	seed    = flag.Uint64("seed", 1, "the seed of the packets")
	packets = flag.Int("packets", 1e6, "the least number of frames to send")
	rate    = flag.Int("rate", 4000, "frames a second")
	readme  = flag.String("readme", "README.md", "the file whose known issues name the open bugs")
)

func now() float64 { return float64(time.Now().UnixMicro()) / 1e6 }

type trial struct {
	*layout
	judge
	random *rand.Rand
	// sockets starts with those of the layout's ports, in their order.
	sockets sockets
}

func (t *trial) connect() {
	for _, p := range t.ports {
		t.sockets = append(t.sockets, listen("hosts", p.sw+"-"+p.port, func(_ []byte, s sighting) { t.atHost(s, p) }))
	}
	for _, l := range t.links {
		t.sockets = append(t.sockets, listen(l[0], l[1], func(_ []byte, s sighting) { t.onLink(s, end{sw: l[0], port: l[1]}) }))
	}
	// Like a Linux bridge, the appliance passes frames both ways.
	var sides [2]socket
	for i, name := range t.appliance {
		sides[i] = listen("hosts", name, func(frame []byte, s sighting) {
			if t.atAppliance(s) {
				sides[1-i].send(frame)
			}
		})
	}
	t.sockets = append(t.sockets, sides[:]...)
}

// run judges what comes, and sends so many frames a second, until done. It does not make up for a stall.
func (t *trial) run(rate int, done func() bool) {
	const ticks = 200
	tick := time.NewTicker(time.Second / ticks)
	defer tick.Stop()
	for due := float64(len(t.frames)); !done(); <-tick.C {
		for due += float64(rate) / ticks; float64(len(t.frames)) < due; {
			d := t.draw(t.random)
			d.sent = now()
			sender := slices.Index(t.ports, d.sender)
			for _, frame := range d.frames(len(t.frames), sender) {
				t.frames = append(t.frames, frameRecord{datagram: d})
				t.sockets[sender].send(frame)
			}
			t.tally["sent for "+d.fate.String()+" to drop"] += d.pieces
		}
		t.sockets.drain()
	}
}

// prove sends until every service has delivered a packet, and returns those that do not.
func (t *trial) prove() (idle []*service) {
	const least, most = 2, 20 // seconds
	began := now()
	idle = slices.Clone(t.services)
	t.run(*rate, func() bool {
		idle = slices.DeleteFunc(idle, func(s *service) bool {
			times := t.delivered[s]
			return len(times) > 0 && times[len(times)-1] > began
		})
		return now() > began+most || now() > began+least && len(idle) == 0
	})
	return idle
}

// storm lasts until run.sh has mended all of its faults.
func (t *trial) storm() {
	check(os.WriteFile("stormy", nil, 0o600))
	began := now()
	t.run(*rate, func() bool { return len(t.frames) >= *packets && now() > began+1 })
	check(os.Remove("stormy"))
	t.run(*rate/4, func() bool {
		_, err := os.Stat("calm")
		return err == nil
	})
	for _, s := range t.prove() {
		t.findings = append(t.findings, finding{symptom: stayedDown, detail: s.name, seen: now()})
	}
}

func main() {
	flag.Parse()
	_, issues, _ := strings.Cut(string(must.Get(os.ReadFile(*readme))), "## Known issues")
	t := &trial{layout: readLayout("layout"), random: rand.New(rand.NewPCG(*seed, 0)), judge: judge{
		entered: map[*service][]float64{}, delivered: map[*service][]float64{}, tally: map[string]int{},
	}}
	t.connect()
	idle := t.prove()
	for _, s := range idle {
		fmt.Println(s.name, "carried nothing before the first fault")
	}
	if len(idle) == 0 {
		t.storm()
	}
	ended := now()
	t.run(0, func() bool { return now() > ended+1 })
	t.comparePairs()
	t.tally["sent"], t.tally["missed by the taps"] = len(t.frames), t.sockets.overflowed()
	for _, what := range slices.Sorted(maps.Keys(t.tally)) {
		fmt.Printf("%9d %s\n", t.tally[what], what)
	}
	if t.report(readEvents("events.log"), issues) {
		os.Exit(1)
	}
	if len(idle) > 0 {
		os.Exit(2)
	}
}
