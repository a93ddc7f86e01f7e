package lookup

import (
	"fmt"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/ping"
	"github.com/cairn-sdn/cairn/internal/state/adjacency"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Probed is what it takes to order a probe of a service, and to check its result.
type Probed struct {
	ping.Ends
	HopsBack []uint32
}

// PathToProbe returns the switches that Probe is to be given.
func PathToProbe(s *pb.ServiceInfo) []string {
	if s.Prefix == netfile.Line || len(s.Path) == 0 {
		return []string{s.From, s.To}
	}
	return s.Path
}

// Probe looks up the keys of a path's ends, and the hops of its reverse as far as links are up.
func Probe(path []string) Lookup[Result[Probed]] {
	return func(now int64) fact.Query[Result[Probed]] {
		return func(r *fact.Reader) (found Result[Probed]) {
			if len(path) > segment.MaxLegSize {
				return Result[Probed]{Err: fmt.Errorf("the answer to a probe cannot cross %d switches", len(path))}
			}
			var before ident.Switch
			for i, name := range path {
				named := Named(name)(now)(r)
				if named.Err != nil {
					return Result[Probed]{Err: named.Err}
				}
				sw, p := r.Enrolment(named.Value), &found.Value
				if p.Last = sw.Key(sw.Generation).Public(); i == 0 {
					p.First = p.Last
				} else {
					wires := r.Adjacencies(named.Value).Wires
					if k := slices.IndexFunc(wires, func(w adjacency.Wire) bool {
						return w.Peer == before && readerSource(r, now).wire(r.Port(named.Value, w.Port), w.Wire).Up
					}); k >= 0 {
						p.HopsBack = slices.Insert(p.HopsBack, 0, uint32(wires[k].Own))
					}
				}
				before = named.Value
			}
			return found
		}
	}
}

// Order returns that for one probe of a service.
func (p Probed) Order(s *pb.ServiceInfo, nonce uint64) *pb.PingOrder {
	return &pb.PingOrder{
		Nonce: nonce, Prefix: s.Prefix, HopsBack: p.HopsBack,
		From: &pb.ServiceEnd{Switch: s.From, Port: s.FromPort, Vlan: s.FromVlan}, To: &pb.ServiceEnd{Switch: s.To, Port: s.ToPort, Vlan: s.ToVlan},
	}
}
