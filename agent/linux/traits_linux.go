package linux

import (
	"cmp"
	"maps"
	"math"
	"net/netip"
	"slices"
	"strings"
	"unique"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

	"github.com/cairn-sdn/cairn/internal/state/foreign"
)

// traits is what decides a packet's fate beside its route. The fib's lock guards it.
type traits struct {
	// surveyed has those that come from no route or neighbour.
	surveyed foreign.Facts
	// ways counts the routes that have each set of them, and gateways has those that they name.
	ways     map[waysOf]int
	gateways map[neighbour]bool
	// stations has the kernel's neighbours, and the zero address for one that has not answered.
	stations map[neighbour]foreign.Station
	// told is replaced, and never changed.
	told     foreign.Facts
	outdated bool
}

type (
	waysOf struct {
		ways unique.Handle[string]
		ipv6 bool
	}
	neighbour struct {
		index   uint32
		address netip.Addr
	}
)

func newTraits() traits {
	return traits{ways: map[waysOf]int{}, stations: map[neighbour]foreign.Station{}}
}

func (ts *traits) count(t target, r route, delta int) {
	if !r.works() {
		return
	}
	key := waysOf{r.ways, t.prefix.Addr().Is6()}
	ts.outdated = ts.outdated || ts.ways[key] == 0 || ts.ways[key]+delta == 0
	if ts.ways[key] += delta; ts.ways[key] == 0 {
		delete(ts.ways, key)
	}
}

func (ts *traits) list(devices map[uint32]device) foreign.Facts {
	all, indexes := foreign.Facts{}, map[string]uint32{}
	maps.Copy(all, ts.surveyed)
	for _, d := range devices {
		indexes[d.name] = d.index
	}
	ts.gateways = map[neighbour]bool{}
	for of := range ts.ways {
		use := foreign.IPv4Gateway
		if of.ipv6 {
			use = foreign.IPv6Gateway
		}
		for _, way := range (route{ways: of.ways}).split() {
			port, text, _ := strings.Cut(way[1:], " ")
			switch address, err := netip.ParseAddr(text); {
			case err != nil:
			case way[:1] == ownOnLink:
				all[foreign.Fact{Port: port, Trait: foreign.OwnAddress, Address: address}] = true
			case way[:1] == toGateway:
				gateway := neighbour{indexes[port], address}
				all[foreign.Fact{Port: port, Trait: use, Address: address}], ts.gateways[gateway] = true, true
				if station, asked := ts.stations[gateway]; station != (foreign.Station{}) {
					all[foreign.Fact{Port: port, Trait: use, Station: station}] = true
				} else if asked {
					all[foreign.Fact{Port: port, Trait: foreign.Unanswered, Address: address}] = true
				}
			}
		}
	}
	return all
}

// tellTraits reports those that have changed. It needs the lock.
func (f *fib) tellTraits() {
	ts := &f.traits
	if !ts.outdated {
		return
	}
	was := ts.told
	if ts.told, ts.outdated = ts.list(f.devices), false; f.policies == nil {
		return // The agent has yet to list the flows.
	}
	for flow := range ts.told.Less(was) {
		_ = f.agent.SetFlow(flow, 0) // As for a route's.
	}
	for flow := range was.Less(ts.told) {
		_ = f.agent.DeleteFlow(flow, 0)
	}
}

// surveyTraits reads all that decides a packet's fate beside routes and rules. What it cannot read is a trait too.
func (f *fib) surveyTraits(devices map[uint32]device) {
	k, found := f.kernel, foreign.Facts{}
	everywhere := func(read func() ([]foreign.Trait, error)) func(map[uint32]device) ([]foreign.Fact, error) {
		return func(map[uint32]device) (all []foreign.Fact, _ error) {
			traits, err := read()
			for _, trait := range traits {
				all = append(all, foreign.Fact{Trait: trait})
			}
			return all, err
		}
	}
	for what, read := range map[string]func(map[uint32]device) ([]foreign.Fact, error){
		"settings": k.settings, "tc": k.qdiscs, "tcx": k.programs, "proxy ARP": k.proxies,
		"nftables": everywhere(k.nftables), "iptables": everywhere(k.iptables), "IPsec": everywhere(k.ipsec),
		"neighbours": func(map[uint32]device) ([]foreign.Fact, error) { return nil, f.listNeighbours() },
	} {
		traits, err := read(devices)
		if err != nil {
			traits = append(traits, foreign.Fact{Trait: foreign.Unread, Text: what})
		}
		if err != nil && !f.unreadable[what] {
			k.log.Warn(what+" cannot be read, so no trace or audit through this router is sound", "error", needing("CAP_NET_ADMIN", err))
		}
		f.unreadable[what] = err != nil
		for _, trait := range traits {
			found[trait] = true
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.traits.outdated = f.traits.outdated || !maps.Equal(f.traits.surveyed, found) || !maps.Equal(f.devices, devices)
	f.devices, f.traits.surveyed = devices, found
	f.tellTraits()
}

// setting names an interface's, or with allInterfaces the router's, for one family.
type setting struct {
	family uint8
	index  uint32
}

const allInterfaces = math.MaxUint32

// treatment is what becomes of the packets that come in by an interface.
type treatment struct{ forwards, checksSources, proxies bool }

// parseTreatment knows that for IPv6 forwarding is one setting for all, unless it is forced.
func parseTreatment(message []byte) (of setting, is treatment, _ error) {
	const headerBytes, index, forwarding, reversePath, proxy, forced = 4, 1, 2, 3, 5, 9
	list, err := attributes(message, headerBytes)
	if err != nil {
		return of, is, err
	}
	of.family = message[0]
	for list.Next() {
		switch kind := list.Type(); {
		case kind == index:
			of.index = list.Uint32()
		case kind == forced, kind == forwarding && (of.family == unix.AF_INET6) == (of.index == allInterfaces):
			is.forwards = list.Uint32() != 0 || is.forwards
		case kind == reversePath:
			is.checksSources = list.Uint32() != 0
		case kind == proxy:
			is.proxies = list.Uint32() != 0
		}
	}
	return of, is, list.Err()
}

// settings returns the interfaces' own traits.
func (k kernel) settings(devices map[uint32]device) (all []foreign.Fact, _ error) {
	set := map[setting]treatment{}
	err := k.dump(unix.RTM_GETNETCONF, 4, func(m netlink.Message) error {
		of, is, err := parseTreatment(m.Data)
		set[of] = is
		return err
	})
	if err != nil {
		return nil, err
	}
	var plain []device
	proxies := map[uint32]bool{}
	for _, d := range devices {
		if !d.plain {
			continue
		}
		if plain = append(plain, d); !d.light {
			all = append(all, foreign.Fact{Port: d.name, Trait: foreign.Dark})
			continue
		}
		if d.noARP {
			all = append(all, foreign.Fact{Port: d.name, Trait: foreign.NoARP})
		}
		if d.noIPv6 {
			all = append(all, foreign.Fact{Port: d.name, Trait: foreign.IPv6Disabled})
		}
		if set[setting{unix.AF_INET, d.index}].checksSources || set[setting{unix.AF_INET, allInterfaces}].checksSources {
			all = append(all, foreign.Fact{Port: d.name, Trait: foreign.ChecksSources})
		}
		if d.privateVLAN || set[setting{unix.AF_INET, d.index}].proxies || set[setting{unix.AF_INET, allInterfaces}].proxies {
			proxies[d.index] = true
		}
		for _, port := range []string{d.name, cmp.Or(devices[d.parent].name, d.name)} {
			all = append(all, foreign.Fact{Port: port, Trait: foreign.OwnAddress, Station: d.address})
		}
	}
	for family, trait := range map[uint8]foreign.Trait{unix.AF_INET: foreign.NoIPv4, unix.AF_INET6: foreign.NoIPv6} {
		off := slices.DeleteFunc(slices.Clone(plain), func(d device) bool {
			return set[setting{family, d.index}].forwards || set[setting{family, allInterfaces}].forwards
		})
		if len(off) == len(plain) {
			off = []device{{}}
		}
		for _, d := range off {
			all = append(all, foreign.Fact{Port: d.name, Trait: trait})
		}
	}
	return append(all, spread(foreign.ProxyARP, proxies, devices)...), nil
}
