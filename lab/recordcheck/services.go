package main

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sort"
	"strings"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/lab/kit/entries"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Tenant is a customer's port and VLAN. The zero value is the hand-over.
type Tenant = entries.Circuit

// applications covers their services' prefixes, and none of the operators'.
var applications = netip.MustParsePrefix("10.0.0.0/8")

// ofApplication takes no prefix for a line's, since the operators have none.
func ofApplication(prefix netip.Prefix) bool {
	return !prefix.IsValid() || applications.Overlaps(prefix)
}

func (w Walk) ofLine() bool { return w.Start.Port != "" && !w.Start.Prefix.IsValid() }

// Limits is a service's constraints. Its lists are sorted, and joined by ";".
type Limits struct {
	Switches, Links, Partner string
	MaxCost                  uint64
}

// Carried is what the rules of a service, or of one direction of a line, did once all was calm.
type Carried struct {
	Name string
	Back bool
	Service
	Walk Walk
	Cost uint64
}

func serviceOf(s *pb.ServiceSpec, revision uint64) Service {
	if s == nil {
		return Service{}
	}
	prefix, rate, _ := strings.Cut(s.Prefix, " ")
	tenant := func(end *pb.ServiceEnd) Tenant {
		if prefix == client.EthernetLine && end.Vlan == 0 {
			return Tenant{Port: end.Port, VLAN: wholePort}
		}
		return Tenant{Port: end.Port, VLAN: end.Vlan}
	}
	return Service{prefix, s.From.Switch, s.To.Switch, revision, tenant(s.From), tenant(s.To), limitsOf(s.Constraints), bitsOf(rate)}
}

func limitsOf(c *pb.ServiceConstraints) Limits {
	list := func(names []string) string {
		return strings.Join(slices.Compact(slices.Sorted(slices.Values(names))), ";")
	}
	return Limits{list(c.GetAvoidSwitches()), list(c.GetAvoidLinks()), c.GetDiverseFrom(), c.GetMaxCost()}
}

func (l Limits) barsSwitch(i int) bool { return slices.Contains(strings.Split(l.Switches, ";"), sw(i)) }
func (l Limits) barsLink(i int) bool   { return strings.Contains(l.Links+";", ":"+port(i)+";") }

// adorn gives some puts tenants, a prefix that the applications compete for, or constraints.
func adorn(rng *rand.Rand, s *pb.ServiceSpec) {
	const crowded = 3 // The tenants are at few switches, so that they meet.
	if *tenants {
		for _, end := range []*pb.ServiceEnd{s.From, s.To} {
			if rng.IntN(4) == 0 {
				end.Switch, end.Port, end.Vlan = sw(rng.IntN(crowded)), pick(rng, "t1", "t10"), pick[uint32](rng, 0, 1, 100, 4094)
			}
		}
		if rng.IntN(4) == 0 {
			s.From.Switch, s.Prefix = sw(rng.IntN(crowded)), pick(rng, "10.3.0.0/16", "10.3.0.0/24", "10.3.1.0/24", "10.3.1.128/25", "10.4.0.0/24")
		}
	}
	if *constraints && rng.IntN(3) == 0 {
		s.Constraints = &pb.ServiceConstraints{MaxCost: pick[uint64](rng, 0, 0, 800, 2000)}
		for range rng.IntN(5) {
			s.Constraints.AvoidSwitches = append(s.Constraints.AvoidSwitches, sw(crowded+rng.IntN(len(rec.LinksAt)-crowded)))
		}
		for range rng.IntN(3) {
			i := pick(rng, rec.LinksAt[number(s.From.Switch)]...)
			s.Constraints.AvoidLinks = append(s.Constraints.AvoidLinks, sw(rec.Links[i].Ends[rng.IntN(2)])+":"+port(i))
		}
	}
}

// twin makes a put half of a diverse pair, and returns the other half.
func twin(s *pb.ServiceSpec, name, prefix string) *pb.Operation {
	s.Constraints = &pb.ServiceConstraints{DiverseFrom: name}
	other := &pb.ServiceSpec{Name: name, Prefix: prefix, From: s.From, To: s.To, Constraints: &pb.ServiceConstraints{DiverseFrom: s.Name}}
	if s.Prefix == client.EthernetLine {
		other.Prefix, other.From, other.To = s.Prefix, &pb.ServiceEnd{Switch: s.From.Switch, Port: name}, &pb.ServiceEnd{Switch: s.To.Switch, Port: name}
	}
	return &pb.Operation{Put: other}
}

func (s Service) start() entries.Start {
	prefix, _ := netip.ParsePrefix(s.Prefix) // A line has none.
	return entries.Start{Switch: number(s.From), Circuit: s.In, Prefix: prefix}
}

// clashes says whether two services cannot both be in the view.
func (s Service) clashes(o Service, oneOwner bool) bool {
	if oneOwner && !s.isLine() && !o.isLine() {
		return s.From == o.From && s.In == o.In && s.Prefix == o.Prefix
	}
	meet := func(at string, t Tenant) bool {
		return at == o.From && overlaps(t, o.In) || at == o.To && overlaps(t, o.Out)
	}
	return meet(s.From, s.In) || meet(s.To, s.Out) ||
		s.From == o.From && (s.In == o.In || s.In.Port == "" || o.In.Port == "") && s.start().Prefix.Overlaps(o.start().Prefix)
}

// ledger has an application's services after each write that was applied.
type ledger []rung[uint64, map[string]Service]

// during returns the last state before a version, and each one within it.
func (l ledger) during(version uint64) ledger {
	from := sort.Search(len(l), func(i int) bool { return l[i].key >= version })
	return l[max(from-1, 0):sort.Search(len(l), func(i int) bool { return l[i].key > version })]
}

// claim is a write's puts that changed something, and whether its owner's own services were in their way.
type claim struct {
	Archived
	puts []Service
	own  bool
}

// conflicts does not know the order of two applications' writes within a version, and allows any.
func (v *verdict) conflicts(claims []claim, ledgers map[string]ledger) {
	for _, c := range claims {
		possible, sure := c.own, c.own
		for owner, l := range ledgers {
			always := owner != c.App
			for _, state := range l.during(c.Version) {
				clash := false
				for _, o := range state.value {
					clash = clash || owner != c.App && slices.ContainsFunc(c.puts, func(s Service) bool { return s.clashes(o, false) })
				}
				possible, always = possible || clash, always && clash
			}
			sure = sure || always
		}
		switch c.Result {
		case 1:
			v.expect("P141 no put takes another service's traffic or tenant", !sure, "%+v is applied", c.Archived)
		case 4:
			v.expect("P139 a conflict has a rival", possible, "%+v is refused", c.Archived)
		}
	}
}

func (l Limits) allow(w Walk) bool {
	return !slices.ContainsFunc(w.Path, l.barsSwitch) && !slices.ContainsFunc(w.Links, l.barsLink)
}

// packets holds each delivered packet against the puts that may have been applied by then.
func (v *verdict) packets() {
	puts := map[entries.Start][]rung[moment, Service]{}
	for _, w := range v.Writes {
		for _, o := range w.Ops {
			if !o.Remove && (w.Result == 1 || v.unsure(w)) {
				for _, d := range o.Put.directions() {
					puts[d.start()] = append(puts[d.start()], rung[moment, Service]{w.Began, d})
				}
			}
		}
	}
	for _, w := range v.Walks {
		if !w.Delivered || !ofApplication(w.Start.Prefix) {
			continue
		}
		arrived, allowed, policed := false, false, false
		for _, put := range puts[w.Start] {
			policed = policed || put.key <= w.At && put.value.Bandwidth == w.Rate // An old path may have the policer of a new one.
			if s := put.value; put.key <= w.At && number(s.To) == w.Path[len(w.Path)-1] && s.Out == w.Out {
				arrived, allowed = true, allowed || s.Limits.allow(w)
			}
		}
		v.expect("P129 a packet leaves by its own service's switch, port and VLAN", arrived, "%+v", w)
		v.expect("P132 a path keeps to its constraints", allowed || !arrived, "%+v", w)
		v.expect("P232 an ingress has its service's policer", policed || !arrived || v.notRaised(w), "%+v", w)
	}
}

// unsure says that a write may have been applied, whatever its result. One that was saved only after a recovery may have had
// another result in a version that this gave up.
func (v *verdict) unsure(w Write) bool {
	return w.Outcome == "unconfirmed" || v.era(w.Version) > v.era(v.held.by(w.Began))
}

// notRaised says that a walk has the lower bandwidth which its service had before a put that gave it this start.
func (v *verdict) notRaised(walk Walk) bool {
	type step struct {
		Write
		Op
	}
	lives := map[[2]string][]step{}
	for _, w := range v.Writes {
		for _, o := range w.Ops {
			if name := [2]string{w.App, o.Name}; w.Began <= walk.At && (w.Result == 1 || v.unsure(w)) {
				lives[name] = append(lives[name], step{w, o})
			}
		}
	}
	before := func(a, b step) bool {
		return !v.unsure(a.Write) && !v.unsure(b.Write) && v.era(a.Version) == v.era(b.Version) &&
			(a.Version < b.Version || a.Version == b.Version && a.Revision < b.Revision)
	}
	for _, life := range lives {
		for _, raise := range life {
			starts := slices.ContainsFunc(raise.Put.directions(), func(s Service) bool { return !raise.Remove && s.start() == walk.Start })
			if starts && walk.Rate > 0 && walk.Rate < raise.Put.Bandwidth && slices.ContainsFunc(life, func(former step) bool {
				return !former.Remove && former.Put.Bandwidth == walk.Rate && !before(raise, former) && !slices.ContainsFunc(life, func(end step) bool {
					return (end.Remove || end.Put.Bandwidth == 0) && before(former, end) && before(end, raise)
				})
			}) {
				return true
			}
		}
	}
	return false
}

// ending judges the rules once all was calm.
func (v *verdict) ending() {
	v.lines()
	v.bandwidths()
	for _, c := range v.Carried {
		if v.due(c); !c.Walk.Delivered {
			continue
		}
		v.expect("P132 a path keeps to its constraints", c.Limits.allow(c.Walk) && (c.Limits.MaxCost == 0 || c.Cost <= c.Limits.MaxCost), "in the end %+v", c)
		for _, o := range v.Carried {
			if c.pairs(o) && o.Walk.Delivered {
				ends := func(s Service, at int) bool { return s.From == sw(at) || s.To == sw(at) }
				shared := slices.ContainsFunc(c.Walk.Links, func(i int) bool { return slices.Contains(o.Walk.Links, i) }) ||
					slices.ContainsFunc(c.Walk.Path, func(at int) bool {
						return slices.Contains(o.Walk.Path, at) && (!ends(c.Service, at) || !ends(o.Service, at))
					})
				v.expect("P133 a diverse pair shares nothing", !shared, "in the end %+v and %+v", c, o)
			}
		}
	}
}

func (c Carried) pairs(o Carried) bool {
	owner, name, _ := strings.Cut(c.Name, "/")
	return o.Name == owner+"/"+c.Limits.Partner && o.Limits.Partner == name
}

// hasHalfAPair says whether some service names a partner that does not name it.
func hasHalfAPair(services map[string]Service) bool {
	for key, s := range services {
		owner, name, _ := strings.Cut(key, "/")
		if s.Limits.Partner != "" && services[owner+"/"+s.Limits.Partner].Limits.Partner != name {
			return true
		}
	}
	return false
}

// carried follows a packet of each service, and records that. It fails while the rules differ from what the network calls for.
func carried(network *Read, lists []*Read) error {
	mu.Lock()
	defer mu.Unlock()
	rec.Ending, rec.Carried = network.State, nil
	for _, list := range lists {
		for name, both := range list.Services {
			for i, s := range both.directions() {
				c := Carried{Name: name, Back: i > 0, Service: s, Walk: follow(s.start())}
				for _, used := range c.Walk.Used {
					var dearest uint64
					for _, i := range used {
						dearest = max(dearest, uint64(network.Links[i].Cost))
					}
					c.Cost += dearest
				}
				rec.Carried = append(rec.Carried, c)
			}
		}
	}
	v := &verdict{Record: rec, checks: map[string]int{}, breaches: map[string][]string{}}
	if v.ending(); len(v.breaches) > 0 {
		return fmt.Errorf("%v", v.breaches)
	}
	return nil
}

// due wants a service carried as it asks, unless it has no route with room.
func (v *verdict) due(c Carried) {
	network, w, to := v.Ending, c.Walk, number(c.To)
	roles, possible := network.waypoints(c.Service)
	routed := func(s State) bool {
		least, found := v.cheapest(s, number(c.From), to, roles, c.Limits)
		return possible && found && (c.Limits.MaxCost == 0 || least <= c.Limits.MaxCost)
	}
	// There may be no pair of paths, and no room for more than a former bandwidth.
	must := c.Limits.Partner == "" && routed(v.roomy(network, c, len(roles)))
	left := roles
	for _, at := range w.Filters {
		for len(left) > 0 && network.Switches[at].Role == left[0] {
			left = left[1:]
		}
	}
	sound := routed(network) && w.Path[len(w.Path)-1] == to && w.Out == c.Out && len(left) == 0 && (w.Rate == c.Bandwidth || !must && w.Rate < c.Bandwidth)
	v.expect("P109 P111 in the end just the services that have a route with room are carried", w.Delivered && sound || !w.Delivered && !must,
		"the rules of %s, which is %+v under %v, give %+v; it has a route: %v, and with room: %v", c.Name, c.Service, roles, w, routed(network), must)
}
