package check

import (
	"errors"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/cairn-sdn/cairn/lab/check/history"
)

// searchBudget bounds the links that searches may cover, for reads and again for exports. It is
// 2,000 searches of a network with 180,000 links, and every answer of a small drill.
const searchBudget = 360_000_000

// routes checks answers to route questions. Every answer is walked on the model at its version, and
// an even sample is also compared with a search.
type routes struct {
	*checker
	answers  [][]history.Raw
	sample   sampler
	searches errgroup.Group
}

// sampler picks an even share of a known number of answers.
type sampler struct{ stride, seen int }

func newSampler(answers, links int) sampler {
	return sampler{stride: max(1, (answers*links+searchBudget-1)/searchBudget)}
}

func (s *sampler) take() bool {
	s.seen++
	return s.seen%s.stride == 0
}

type question struct {
	version  uint64
	src, dst string
}

func startRoutes(c *checker) *routes {
	r := &routes{checker: c, answers: make([][]history.Raw, len(c.log))}
	r.searches.SetLimit(runtime.GOMAXPROCS(0))
	first := map[question]history.Raw{}
	for _, f := range c.record.by(history.Readers) {
		for raw, rec := range c.record.of(f, history.OfRead) {
			read := rec.GetRead()
			if read == nil || read.Error != "" {
				continue
			}
			q := question{read.Version, read.Src, read.Dst}
			if before, repeated := first[q]; repeated {
				c.count("answers repeated at one version", 1)
				other := c.record.decode(before).GetRead()
				if sameAnswer(read, other) {
					continue
				}
				c.violate(Equal, "%s has two answers, %v and %v", describe(read), other.Path, read.Path)
			}
			at := c.index(read.Version)
			if at == len(c.log) {
				c.violate(Route, "%s is of a version that the log never reaches", describe(read))
				continue
			}
			first[q], r.answers[at] = raw, append(r.answers[at], raw)
		}
	}
	r.sample = newSampler(len(first), len(c.model.plan.links))
	return r
}

func sameAnswer(a, b *history.Read) bool {
	return a.Found == b.Found && a.Cost == b.Cost && slices.Equal(a.Path, b.Path) && slices.Equal(a.Ports, b.Ports) && slices.Equal(a.Unvouched, b.Unvouched)
}

func describe(a *history.Read) string {
	return fmt.Sprintf("the route from %s to %s at version %d", a.Src, a.Dst, a.Version)
}

// at checks the readers' answers of the version that the model is at.
func (r *routes) at(version uint64) {
	answers := make([]*history.Read, len(r.answers[r.index(version)]))
	for i, raw := range r.answers[r.index(version)] {
		answers[i] = r.record.decode(raw).GetRead()
	}
	r.check(Route, "", answers, &r.sample)
}

func (r *routes) finish() { _ = r.searches.Wait() } // No search fails.

func (r *routes) check(rule Rule, whose string, answers []*history.Read, sample *sampler) {
	p, g := r.model.plan, r.model.graph
	var costs weights
	for _, a := range answers {
		src, knownSrc := p.named[a.Src]
		dst, knownDst := p.named[a.Dst]
		if !knownSrc || !knownDst {
			r.violate(rule, "%s%s names an unknown switch", whose, describe(a))
			continue
		}
		via := p.policies[[2]string{p.switches[src].region, p.switches[dst].region}]
		claimed := uint64(unreachable)
		if a.Found {
			r.count("routes walked", 1)
			if len(r.model.weights().absent) > 0 {
				r.count("routes walked while switches were absent", 1)
			}
			var err error
			if claimed, err = r.model.walk(a, via); err != nil {
				r.violate(rule, "%s%s %v", whose, describe(a), err)
				continue
			}
		}
		if !sample.take() {
			continue
		}
		if costs.costs == nil {
			costs = r.model.weights().clone()
		}
		r.searches.Go(func() error {
			r.count("routes searched", 1)
			if route, best := g.cheapest(costs, src, dst, via, claimed); a.Found && best/unvouchedWeight < claimed/unvouchedWeight {
				r.violate(rule, "%s%s crosses an unvouched link that it could avoid", whose, describe(a))
			} else if best != claimed {
				r.violate(rule, "%s%s misses one that costs %d", whose, describe(a), best%unvouchedWeight)
			} else if i := g.departure(a, route); i >= 0 {
				r.violate(rule, "%s%s breaks a tie wrongly: it should leave %s by port %q", whose, describe(a), a.Path[i], g.port(route[i]))
			}
			return nil
		})
	}
}

// departure returns the first hop at which an answer leaves a route of the same cost, or -1.
func (g *graph) departure(a *history.Read, route []hop) int {
	for i, h := range route {
		if a.Path[i+1] != g.names[h.to] || len(a.Ports) > 0 && a.Ports[i] != g.port(h) {
			return i
		}
	}
	return -1
}

// walk checks that a route joins its ends over usable links, costs what it says, passes a switch
// of each role in via, and has no loop in any segment. It returns the route's weight.
func (m *model) walk(a *history.Read, via string) (total uint64, _ error) {
	if len(a.Path) == 0 || a.Path[0] != a.Src || a.Path[len(a.Path)-1] != a.Dst {
		return 0, fmt.Errorf("does not join the two: %v", a.Path)
	}
	if len(a.Ports) > 0 && len(a.Ports) != len(a.Path)-1 {
		return 0, fmt.Errorf("has %d switches and %d ports", len(a.Path), len(a.Ports))
	}
	path := make([]uint32, len(a.Path))
	for i, name := range a.Path {
		var known bool
		if path[i], known = m.plan.named[name]; !known {
			return 0, fmt.Errorf("passes the unknown switch %q", name)
		}
		if i == 0 {
			continue
		}
		out := port{sw: path[i-1]}
		if len(a.Ports) > 0 {
			out.name = a.Ports[i-1]
		}
		cost := m.hopCost(out, path[i])
		if cost == 0 {
			return 0, fmt.Errorf("goes from %s to %s by no usable link", a.Path[i-1], name)
		}
		// An export has neither ports nor marks.
		if marked := slices.Contains(a.Unvouched, uint32(i-1)); len(a.Ports) > 0 && marked != (cost > unvouchedWeight) {
			return 0, fmt.Errorf("is wrong about whether the link from %s to %s is vouched for", a.Path[i-1], name)
		}
		total += cost
	}
	if total%unvouchedWeight != a.Cost {
		return 0, fmt.Errorf("is said to cost %d, but its links cost %d", a.Cost, total%unvouchedWeight)
	}
	return total, m.checkSegments(path, via)
}

// hopCost returns the weight of the usable link from a port to a switch, or 0. A port with no name
// stands for the cheapest.
func (m *model) hopCost(out port, to uint32) uint64 {
	var cheapest uint64
	for i, h := range m.graph.hops[out.sw] {
		if h.to != to || out.name != "" && m.graph.port(h) != out.name {
			continue
		}
		if weight := m.weights().of(m.graph.first[out.sw]+uint32(i), out.sw, to); weight > 0 && (cheapest == 0 || weight < cheapest) {
			cheapest = weight
		}
	}
	return cheapest
}

func (m *model) checkSegments(path []uint32, via string) error {
	roles, start := rolesIn(via), 0
	for i, sw := range path {
		if slices.Contains(path[start:i], sw) {
			return errors.New("has a loop")
		}
		if len(roles) > 0 && m.graph.roles[sw] == roles[0] {
			roles, start = roles[1:], i
		}
	}
	if len(roles) > 0 {
		return fmt.Errorf("passes no %s", roles[0])
	}
	return nil
}
