package trial

import (
	"fmt"

	"github.com/cairn-sdn/cairn/lab/ovs/outside"
)

// trunk returns many services that share a way, and a frame for each.
func trunk(count int, way string) (services []service, frames []frame) {
	for i := range count {
		address := fmt.Sprintf("10.2.%d.%d", i>>8, i&0xff)
		services = append(services, service{number: uint32(i + 1), from: blue.from, to: blue.to, prefix: address + "/32", way: way})
		frames = append(frames, outside.To(address, 443).Frame())
	}
	return services, frames
}

// sharesTheTransitCache holds also on a backup. Each switch needs eight entries, one for each value of the entropy.
func sharesTheTransitCache(n *network) {
	services, frames := trunk(200, "a b fw d e")
	n.add(services...)
	n.protectAll()
	n.apply()
	var probes []probe
	for i, s := range services {
		probes = append(probes, s.carries(frames[i]))
	}
	n.cut("fw-d")
	n.expect(probes...)
	for _, name := range []string{"b", "fw", "x"} {
		if entries := n.cache(name); len(entries) > len(services)/4 {
			n.Errorf("%s has %d entries for %d services, such as %s", name, len(entries), len(services), entries[0])
		}
	}
}
