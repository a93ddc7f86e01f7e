package gen

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strconv"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
)

// The busiest switch holds a twentieth of all flows, and each of the next ones
// half as many as the one before.
const busySwitches, busiestShare = 5, 20

// flow is a flow in brief. Its serial number, which a switch never uses twice,
// gives its key.
type flow struct{ serial, port uint32 }

// flowTables is every switch's flows at one moment.
type flowTables struct {
	topo   *topology
	flows  [][]flow
	issued []uint32 // by switch: serial numbers used
	busy   []int
	// changesPerBusy is how many changes the storm makes for each that it aims at a busy switch.
	changesPerBusy int
}

func fillFlowTables(p Preset, t *topology, rng *rand.Rand) *flowTables {
	f := &flowTables{topo: t, flows: make([][]flow, p.Switches), issued: make([]uint32, p.Switches)}
	left := p.Flows
	if p.rings {
		// A hundredth of the switches, all above the access rings, hold half of the flows.
		for _, sw := range rng.Perm(p.Switches) {
			if t.net.Switches[sw].Role != netfile.Edge && len(f.busy) < p.Switches/100 {
				f.busy = append(f.busy, sw)
			}
		}
		f.deal(p.Flows/2, f.busy, rng)
		f.changesPerBusy, left = 2, left-p.Flows/2
	} else {
		for rank, town := range rng.Perm(len(t.pops))[:busySwitches] {
			sw := slices.Concat(t.pops[town].byRole[netfile.Aggregation], t.pops[town].switches)[0]
			f.busy = append(f.busy, sw)
			left -= f.fill(sw, p.Flows/busiestShare>>rank, rng)
		}
		f.changesPerBusy = 10
	}
	var rest []int
	for sw, flows := range f.flows {
		if len(flows) == 0 {
			rest = append(rest, sw)
		}
	}
	f.deal(left, rest, rng)
	return f
}

// deal gives the switches log-normal shares of so many flows, rounded down, and then what that leaves.
func (f *flowTables) deal(count int, switches []int, rng *rand.Rand) {
	weights, total := make([]float64, len(switches)), 0.0
	for i := range weights {
		weights[i] = math.Exp(0.7 * rng.NormFloat64())
		total += weights[i]
	}
	perWeight := float64(count) / total
	for i, sw := range switches {
		count -= f.fill(sw, int(weights[i]*perWeight), rng)
	}
	for range count {
		f.add(pick(rng, switches), rng)
	}
}

func (f *flowTables) fill(sw, count int, rng *rand.Rand) int {
	for range count {
		f.add(sw, rng)
	}
	return count
}

// add gives a switch a flow with a new key.
func (f *flowTables) add(sw int, rng *rand.Rand) flow {
	added := flow{f.issued[sw], 1 + uint32(rng.IntN(f.topo.ports[sw]))}
	f.issued[sw]++
	f.flows[sw] = append(f.flows[sw], added)
	return added
}

// move sends one of a switch's flows out of another port.
func (f *flowTables) move(sw int, rng *rand.Rand) flow {
	moved, ports := &f.flows[sw][rng.IntN(len(f.flows[sw]))], f.topo.ports[sw]
	moved.port = 1 + (moved.port+uint32(rng.IntN(ports-1)))%uint32(ports)
	return *moved
}

// remove takes away one of a switch's flows.
func (f *flowTables) remove(sw int, rng *rand.Rand) flow {
	flows := f.flows[sw]
	i, last := rng.IntN(len(flows)), len(flows)-1
	removed := flows[i]
	flows[i], f.flows[sw] = flows[last], flows[:last]
	return removed
}

func (f *flowTables) list() []netfile.Flow {
	total := 0
	for _, flows := range f.flows {
		total += len(flows)
	}
	all := make([]netfile.Flow, 0, total)
	for sw, flows := range f.flows {
		for _, fl := range flows {
			all = append(all, f.expand(sw, fl))
		}
	}
	return all
}

// expand spells a flow out: four in five as a /28 of 10.0.0.0/8, the others as
// a /64 of 2001:db8::/32. Multiplying by an odd number scatters the serial
// numbers over those ranges without making two of them equal.
func (f *flowTables) expand(sw int, fl flow) netfile.Flow {
	const ipv4Prefixes = 1 << 20
	scattered := (fl.serial + uint32(sw)*7919) * 2654435761
	prefix := slash28(10<<24, scattered%ipv4Prefixes)
	if fl.serial%5 == 4 || fl.serial >= ipv4Prefixes {
		addr := [16]byte{0x20, 0x01, 0x0d, 0xb8}
		binary.BigEndian.PutUint32(addr[4:], scattered)
		prefix = netip.PrefixFrom(netip.AddrFrom16(addr), 64)
	}
	return netfile.Flow{
		Switch:   f.topo.net.Switches[sw].Name,
		Priority: 100 * (1 + fl.serial%4),
		Prefix:   prefix,
		OutPort:  strconv.Itoa(int(fl.port)),
	}
}
