package census

import (
	"iter"
	"maps"
	"net/netip"
	"path"
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// filtered yields the services that pass a question's filter, by their names with their owners'.
func (x *index) filtered(q *pb.ServicesQuestion) iter.Seq2[string, *service] {
	crosses, text := x.via(q.Filter), strings.ToLower(q.Filter.Text)
	address, _ := netip.ParseAddr(text) // No prefix contains the zero address.
	found := map[string]*service{}
	for _, s := range x.services {
		if s.Back || !crosses(s) && (s.twin == nil || !crosses(s.twin)) {
			continue
		}
		var owner string
		if g := x.View().Plan().Grant(s.Owner); g != nil {
			owner = g.Name
		}
		name := path.Join(owner, s.Name)
		matches := strings.Contains(strings.ToLower(name), text) || !s.Line && (s.Prefix.Contains(address) || !address.IsValid() && strings.Contains(s.Prefix.String(), text))
		if matches && name >= q.Page && (q.Application == "" || owner == q.Application) {
			found[name] = s
		}
	}
	return func(yield func(string, *service) bool) {
		for _, name := range slices.Sorted(maps.Keys(found)) {
			if !yield(name, found[name]) {
				return
			}
		}
	}
}

// via returns the test of whether one direction of a service uses a filter's switch and port.
func (x *index) via(f *pb.ServiceFilter) func(*service) bool {
	p := x.View().Plan()
	sw, known := p.Named(f.Via)
	if !known {
		return func(*service) bool { return f.Via == "" }
	}
	link, wired := p.LinkAt(sw, f.ViaPort)
	uses := func(at ident.Switch, hops segment.Hops) bool {
		for _, a := range hops {
			peer, _, _ := x.Hop(at, a)
			if f.ViaPort == "" && (at == sw || peer == sw) || wired && slices.Contains(x.Members(at, a), link) {
				return true
			}
			at = peer
		}
		return false
	}
	used := make([]bool, len(x.all))
	for id := range x.all {
		if t := &x.all[id]; t.uses > 0 && t.links > 0 {
			if used[id] = uses(t.Switch, segment.Hops{t.Hop}); !used[id] && (t.Way == fabric.RoundLink || t.Way == fabric.RoundSwitch) {
				_, backup := x.Backup(t.Crossing)
				used[id] = uses(t.Switch, backup)
			}
		}
	}
	endsAt := func(end ident.Switch, port string) bool { return end == sw && (f.ViaPort == "" || port == f.ViaPort) }
	return func(s *service) bool {
		return endsAt(s.From, s.In.Port) || endsAt(s.To, s.Out.Port) || slices.ContainsFunc(s.turns, func(id turnID) bool { return used[id] })
	}
}
