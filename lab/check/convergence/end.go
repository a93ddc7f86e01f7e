package convergence

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/cores"
	"github.com/cairn-sdn/cairn/internal/state/costs"
	"github.com/cairn-sdn/cairn/internal/state/route"
)

// End is how the services stand when the drill ends.
type End struct {
	// Out counts those that do not work, and LeftOut those of them that have a route.
	Out, LeftOut int
	// OffRoute counts those that work by a bypass, or by a path that costs more than their route.
	OffRoute int
	// Protected counts those whose every link has a whole bypass that shares no risk with it. Unprotected
	// counts those with a link that could have one, and has none.
	Protected, Unprotected int
	// Settled is the time from the last event until the last change to a path, or until its links were protected.
	// It is nil if any service is left out, off its route or unprotected.
	Settled *time.Duration
}

// bypass is a probe of the way round one hop, whether or not that is dark.
type bypass struct {
	probe
	whole bool
}

func (r *replay) watchBypasses() map[hop]*bypass {
	all := make(map[hop]*bypass, 2*len(r.network.Links))
	for link := range r.network.Links {
		for _, from := range r.truth.Ends(link) {
			h, b := hop{int32(from), int32(link)}, new(bypass)
			b.send = func() {
				j := r.sendRound(&b.probe, h)
				whole := j.delivered && j.loss.sw == r.across(from, link) &&
					!slices.ContainsFunc(j.path, func(by hop) bool { return r.shareRisk(link, int(by.link)) })
				if whole != b.whole {
					b.whole, b.changed = whole, r.now
				}
			}
			all[h] = b
			b.send()
		}
	}
	return all
}

// shareRisk reports whether one accident would cut both links.
func (f *fibres) shareRisk(a, b int) bool {
	if x, y := f.network.Links[a].Ducts, f.network.Links[b].Ducts; x != "" && y != "" {
		return x.Meets(y)
	}
	x, y := f.truth.Ends(a), f.truth.Ends(b)
	return x == y || x == [2]int{y[1], y[0]}
}

func (r *replay) judgeEnd(bypasses map[hop]*bypass, calm time.Duration) {
	spurs := map[int32]bool{}
	isSpur := func(link int32) bool {
		if _, known := spurs[link]; !known {
			spurs[link] = r.smallerSide(r.truth.Ends(int(link)), func(other int) bool { return r.shareRisk(int(link), other) }) != nil
		}
		return spurs[link]
	}
	var leftOut []string
	last := calm
	for _, s := range r.services {
		if !s.works {
			if r.Out++; r.hasRoute(s) {
				leftOut = append(leftOut, fmt.Sprintf("%s (%s)", s.Name, r.explain(r.send(s).loss)))
			}
			r.abandon(s)
			continue
		}
		bare, exposed := false, false
		last = max(last, s.changed)
		for _, h := range s.path {
			if b := bypasses[h]; b.whole {
				last = max(last, b.changed)
			} else {
				bare, exposed = true, exposed || !isSpur(h.link)
			}
		}
		if exposed {
			r.Unprotected++
		} else if !bare {
			r.Protected++
		}
	}
	if r.LeftOut = len(leftOut); r.LeftOut > 0 {
		r.Violations = append(r.Violations, fmt.Sprintf("%d services that have a route are out at the end, such as %s", r.LeftOut, strings.Join(leftOut[:min(3, r.LeftOut)], ", ")))
	}
	if r.countOffRoute(); r.LeftOut+r.OffRoute+r.Unprotected == 0 {
		r.Settled = new(last - calm)
	}
}

// countOffRoute takes the routes' costs from the product's router, which package check holds to its own search.
func (r *replay) countOffRoute() {
	numbers := map[string]uint32{}
	number := func(name string) uint32 {
		if numbers[name] == 0 {
			numbers[name] = uint32(len(numbers) + 1)
		}
		return numbers[name]
	}
	n := r.network
	t, table := route.Topology{Switches: make([]route.Switch, len(n.Switches))}, costs.New(len(n.Links)).Edit()
	for i, sw := range n.Switches { // Roles come first, as their numbers must be small.
		t.Switches[i].Role = route.Role(number(string(sw.Role)))
	}
	for _, p := range n.Policies {
		t.Policies = append(t.Policies, route.Policy{Via: route.Role(number(string(p.Via)))})
	}
	for i, p := range n.Policies {
		t.Policies[i].From, t.Policies[i].To = number(p.FromRegion), number(p.ToRegion)
	}
	for i, sw := range n.Switches {
		t.Switches[i].Region = number(sw.Region)
	}
	for link := range n.Links {
		ends := r.truth.Ends(link)
		if t.Links = append(t.Links, route.Link{A: uint32(ends[0]), B: uint32(ends[1])}); r.usable[link] {
			table.Set(uint32(link), r.truth.Cost(link))
		}
	}
	graph, err := route.New(t)
	if err != nil {
		r.Violations = append(r.Violations, fmt.Sprintf("the services' routes cannot be found: %v", err))
		return
	}
	router := graph.At(table.Table())
	router.Prepare()
	var off atomic.Int64
	var wg sync.WaitGroup
	for share := range slices.Chunk(r.services, len(r.services)/cores.Count()+1) {
		wg.Go(func() {
			for _, s := range share {
				if best, ok := router.Route(uint32(s.from), uint32(s.to)); ok && s.works && !r.costsAtMost(s.path, best.Cost) {
					off.Add(1)
				}
			}
		})
	}
	wg.Wait()
	r.OffRoute = int(off.Load())
}

func (f *fibres) costsAtMost(path []hop, most uint64) bool {
	var cost uint64
	for _, h := range path {
		if cost += uint64(f.truth.Cost(int(h.link))); !f.truth.Up(int(h.link)) {
			return false
		}
	}
	return cost <= most
}
