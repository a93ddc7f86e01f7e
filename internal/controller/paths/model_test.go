package paths_test

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/paths"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// market is a random history of services to z that all need the trunk m-n, with a plain model of who should have that.
// Those from a and b have two ways to m. Those from h have a link of their own to z, and need the trunk only while that is cut.
type market struct {
	shop
	// orders are in the order in which they were created.
	orders   []*order
	capacity plan.Rate
	// homeless says that h-z is cut, and failing that this may still overbook the trunk.
	homeless, failing bool
	// The controllers decide only rounds of some rarity, while so many ports keep changing.
	rarity, ports int
	story         []string
	tally         map[string]int
}

type order struct {
	name, from      string
	wanted, granted plan.Rate
}

func newMarket(t *testing.T, seed uint64, tally map[string]int) *market {
	n := network("a-m a-c c-m b-m b-d d-m m-n n-z h-z h-m:30 z-far")
	n.Links[6].Capacity, n.Links[9].Capacity = 100*mega, 1000*mega
	// This fills the way from m to h, so that no other service can take h's own link.
	n.Services = []netfile.Service{{Name: "plug", Prefix: netip.MustParsePrefix("12.0.0.0/8"), From: "m", To: "h", Bandwidth: 1000 * mega}}
	n.Services[0].AvoidSwitches = "n"
	w := newWorld(t, n, seed)
	m := &market{shop: shop{w, w.Grant(&pb.PlanGrant{Name: "shop"})}, capacity: 100 * mega, tally: tally}
	m.settle()
	return m
}

func (m *market) say(format string, args ...any) {
	m.story = append(m.story, fmt.Sprintf(format, args...))
}

func (m *market) fail(format string, args ...any) {
	m.tb.Fatalf("%s, after\n%s", fmt.Sprintf(format, args...), strings.Join(m.story, "\n"))
}

func (m *market) atHome(o *order) bool { return o.from == "h" && !m.homeless }

func (m *market) spare() (spare int64) {
	spare = int64(m.capacity)
	for _, o := range m.orders {
		if !m.atHome(o) {
			spare -= int64(o.granted)
		}
	}
	return spare
}

// share is the model: nobody loses what it has, and what is left goes to the earliest that it is enough for.
func (m *market) share() {
	for _, o := range m.orders {
		o.granted = min(o.granted, o.wanted)
	}
	for _, o := range m.orders {
		if m.atHome(o) || int64(o.wanted-o.granted) <= m.spare() {
			o.granted = o.wanted
		}
	}
}

// run goes on for some time, with decisions that are skipped and late.
func (m *market) run(d time.Duration) {
	const stride = 4 * paths.Tick
	for i := range int(d / stride) {
		if i%8 == 0 && m.ports > 0 {
			m.churn(m.ports)
		}
		m.report(stride, 1)
		if r, _ := paths.RoundAt(m.View, m.before); r.Rarity() >= m.rarity {
			if changes := m.decide(nil); m.rng.IntN(16) == 0 && m.differs(changes) != "" {
				m.fail("%s", m.differs(changes))
			}
			if m.deriver.Summary().Overbooked > 0 && !m.failing {
				m.fail("the trunk is overbooked with no failure")
			}
		}
		if m.rng.IntN(2) == 0 || i%3 == 0 {
			m.deliver()
		}
	}
}

// rest outlasts the hold-downs, and the time within which services count as having come together.
func (m *market) rest() {
	for m.run(12 * time.Second); len(m.View.Unsteady()) > 0; {
		for len(m.View.Unsteady()) > 0 {
			m.run(4 * time.Second)
		}
		m.run(12 * time.Second)
	}
}

// rateOf returns what an order's packets are let in at, or 0 if they are lost.
func (m *market) rateOf(o *order) plan.Rate {
	s, _ := m.View.Service(m.app.ID, o.name)
	if m.way(s) == "" {
		return 0
	}
	return plan.Rate(m.plane().admit(probeOf(s)).Rate)
}

func (m *market) judge() {
	for _, o := range m.orders {
		if got := m.rateOf(o); got != o.granted {
			m.tb.Errorf("%s has %q of its %v, and not %q", o.name, got, o.wanted, o.granted)
		}
		if o.granted < o.wanted {
			m.tally[[...]string{"waiting services", "refused raises"}[min(1, o.granted)]]++
		}
	}
	if m.tb.Failed() {
		m.fail("the model differs")
	}
}

// trade changes who asks for how much.
func (m *market) trade() {
	wanted := pick[plan.Rate](m.rng, 10, 20, 30, 40, 60) * mega
	switch kind := m.rng.IntN(8); {
	case kind < 3 && len(m.orders) < 8 || len(m.orders) == 0:
		o := &order{name: fmt.Sprint("s", m.View.Version()), from: pick(m.rng, "a", "b", "h"), wanted: wanted}
		m.say("%s asks for %v from %s", o.name, wanted, o.from)
		m.put(o.name, plan.WithBandwidth(pick(m.rng, "10.0.0.0/8", "10.0.0.0/8", netfile.Line), wanted), o.from)
		if s, _ := m.View.Service(m.app.ID, o.name); s.Line && o.from == "h" { // A line would need the way that is plugged.
			m.put(o.name, plan.WithBandwidth("10.0.0.0/8", wanted), o.from)
		}
		m.orders = append(m.orders, o)
	case kind < 6:
		o := pick(m.rng, m.orders...)
		s, _ := m.View.Service(m.app.ID, o.name)
		m.say("%s asks for %v", o.name, wanted)
		o.wanted, s.Bandwidth = wanted, wanted
		m.commit(time.Millisecond, m.app.Sign(&pb.Operation{Put: m.View.Plan().Spec(s)}))
	case kind == 6:
		i := m.rng.IntN(len(m.orders))
		m.say("%s is removed", m.orders[i].name)
		m.commit(time.Millisecond, m.app.Sign(viewtest.Remove(m.orders[i].name)))
		m.orders = slices.Delete(m.orders, i, i+1)
	default:
		m.capacity = max(m.capacity-plan.Rate(m.spare()), pick[plan.Rate](m.rng, 60, 100, 130)*mega)
		m.say("the trunk gets %v", m.capacity)
		m.setCapacity("m", "n", uint64(m.capacity/mega))
	}
}

// meddle does what must change nobody's room, to services and switches that a test holds of.
func (m *market) meddle(may func(*order) bool, switches ...string) {
	switch some := slices.DeleteFunc(slices.Clone(m.orders), func(o *order) bool { return !may(o) }); {
	case m.rng.IntN(3) == 0:
		l := m.link(pick(m.rng, "a", "b"), "m")
		m.say("%v changes its cost", l)
		m.dear[l] = 100 - m.dear[l]
	case m.rng.IntN(2) == 0 && len(switches) > 0:
		name := pick(m.rng, switches...)
		m.say("%s reboots", name)
		m.device(name).restart(true)
		m.tally["reboots"]++
	case len(some) > 0:
		o, kind := pick(m.rng, some...), m.rng.IntN(4)
		m.say("%s is rewritten in way %d", o.name, kind)
		m.rewrite(o.name, func(s *pb.ServiceSpec) {
			switch {
			case kind == 0:
				s.From.Vlan++
			case kind == 1 && s.ToMac != "":
				s.ToMac = fmt.Sprintf("06:00:00:00:%02x:%02x", byte(m.View.Version()>>8), byte(m.View.Version()))
			case kind == 2:
				s.Constraints = &pb.ServiceConstraints{MaxCost: 1000 + m.View.Version()}
			default:
				s.To.Vlan++
			}
		})
		m.tally["rewrites"]++
	}
}

// cutHome puts h's services on the trunk. They come last, and together, so the earliest of them stay that fit.
func (m *market) cutHome() {
	m.say("h-z is cut")
	spare := m.spare()
	m.cut[m.link("h", "z")], m.homeless, m.failing = true, true, true
	for range 4 {
		m.run(6 * time.Second)
		m.meddle(func(o *order) bool { return o.from != "h" }, "a", "b")
	}
	for _, o := range m.orders {
		if o.from != "h" {
			continue
		} else if m.rateOf(o) != o.granted {
			m.fail("%s is stopped early", o.name)
		}
		if int64(o.granted) <= spare {
			spare -= int64(o.granted)
		} else {
			o.granted = 0
			m.tally["stops"]++
		}
	}
	m.run(26 * time.Second)
	m.failing = false
}

// mendHome frees the trunk a service at a time, so the model takes the word of those that have got what they want.
func (m *market) mendHome() {
	m.say("h-z is mended")
	m.cut[m.link("h", "z")], m.homeless = false, false
	m.rest()
	for _, o := range m.orders {
		if m.rateOf(o) == o.wanted {
			o.granted = o.wanted
		}
	}
}

func (m *market) play() {
	for range 24 {
		m.rarity, m.ports = pick(m.rng, 0, 0, paths.Rare, paths.Rarest), pick(m.rng, 0, 0, 0, 600)
		m.say("-- rarity %d, %d ports", m.rarity, m.ports)
		switch kind := m.rng.IntN(8); {
		case kind == 0 && m.homeless:
			m.mendHome()
		case kind == 0:
			m.cutHome()
		case kind < 3:
			for range 3 {
				m.meddle(func(*order) bool { return true }, "a", "b", "h", "z")
			}
		default:
			m.trade()
			m.meddle(func(o *order) bool { return o.granted >= o.wanted })
		}
		m.share()
		m.rest()
		m.judge()
	}
}

func TestRoomIsHeldByThoseThatAPlainModelNames(t *testing.T) {
	t.Parallel()
	tally := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*numSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { newMarket(t, seed, tally).play() })
	}
	t.Log(tally)
	for _, what := range []string{"waiting services", "refused raises", "reboots", "rewrites", "stops"} {
		if tally[what] == 0 && *numSeeds > 10 {
			t.Errorf("there were no %s", what)
		}
	}
}
