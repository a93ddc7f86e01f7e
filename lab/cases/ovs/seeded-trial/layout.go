//go:build linux

package main

import (
	"net/netip"
	"os"
	"strconv"
	"strings"

	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// deliveryPort is where the operator's table 1 sends what a service with no last port delivers.
const deliveryPort = "lan"

type end struct {
	sw, port string
	vlan     uint16
}

func parseEnd(text string) end {
	parts := append(strings.Split(text, ":"), "", "")
	vlan, _ := strconv.ParseUint(parts[2], 10, 12) // None is 0.
	return end{parts[0], parts[1], uint16(vlan)}
}

type service struct {
	name         string
	prefix       netip.Prefix
	from, to     end
	avoids, twin string
	// tenant numbers the services that may share connections.
	tenant int
}

type layout struct {
	services  []*service
	ports     []end
	links     [][2]string
	appliance [2]string
}

func readWords(file string) (lines [][]string) {
	for line := range strings.Lines(string(must.Get(os.ReadFile(file)))) {
		if words := strings.Fields(line); len(words) > 0 {
			lines = append(lines, words)
		}
	}
	return lines
}

func readLayout(file string) *layout {
	l, tenants := new(layout), map[[2]end]int{}
	for _, w := range readWords(file) {
		switch w[0] {
		case "port":
			l.ports = append(l.ports, end{sw: w[1], port: w[2]})
		case "link":
			l.links = append(l.links, [2]string{w[1], w[2]}, [2]string{w[2], w[1]})
		case "appliance":
			l.appliance = [2]string(w[1:])
		case "service":
			s := &service{name: w[1], prefix: netip.MustParsePrefix(w[2]), from: parseEnd(w[3]), to: parseEnd(w[4])}
			switch column, value, _ := strings.Cut(w[len(w)-1], "="); column {
			case "avoid_switches":
				s.avoids = value
			case "diverse_from":
				s.twin = value
			}
			if s.to.port == "" {
				s.to.port = deliveryPort
			} else if s.tenant = tenants[[2]end{s.from, s.to}]; s.tenant == 0 {
				s.tenant = len(tenants)/2 + 1
				tenants[[2]end{s.from, s.to}], tenants[[2]end{s.to, s.from}] = s.tenant, s.tenant
			}
			l.services = append(l.services, s)
		}
	}
	return l
}

// serviceFor returns the service that docs/using/tenants.md gives a packet to, or nil.
func (l *layout) serviceFor(at end, tags []uint16, to netip.Addr) *service {
	if at.vlan = 0; len(tags) > 0 {
		at.vlan = tags[0] & vlanMask
	}
	own := l.longest(at, to)
	switch {
	case own == nil:
		return l.longest(end{sw: at.sw}, to)
	case len(tags) > 0 && at.vlan == 0:
		return nil
	}
	return own
}

func (l *layout) longest(from end, to netip.Addr) (best *service) {
	for _, s := range l.services {
		if s.from == from && s.prefix.Contains(to) && (best == nil || s.prefix.Bits() > best.prefix.Bits()) {
			best = s
		}
	}
	return best
}
