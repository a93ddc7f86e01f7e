package entries

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// Probe is a ping's packet on a simulated link. It has the hops that are left.
type Probe struct {
	segment.Send
	Hash    uint64
	Content []byte
	// OnBackup counts the first of the hops that are a backup's.
	OnBackup int
}

// Ports is how a switch is cabled just now.
type Ports interface {
	// Of returns the ports of an adjacency.
	Of(segment.Adjacency) []string
	Lit(port string) bool
}

// Rule returns the one with a key, or nil.
func (t *Table) Rule(key string) *segment.Rule {
	if r, is := t.item(key).(segment.Rule); is {
		return &r
	}
	return nil
}

// Forward takes the next hop off a probe that has one, and returns the port to leave by. It reports false if the probe is dropped.
func (t *Table) Forward(p *Probe, ports Ports) (port string, sent bool) {
	hop := p.Hops[0]
	members := ports.Of(hop)
	if m, narrowed := t.item(segment.Members{Adjacency: hop}.Entry().Key).(segment.Members); narrowed {
		members = m.Ports
	}
	if live := slices.DeleteFunc(slices.Clone(members), func(port string) bool { return !ports.Lit(port) }); len(live) > 0 {
		p.Hops, p.OnBackup = p.Hops[1:], max(p.OnBackup-1, 0)
		return live[p.Hash%uint64(len(live))], true
	}
	// A backup round the next switch stands for two hops, and one round the link for one.
	for skip := min(2, len(p.Hops)); skip > 0 && p.OnBackup == 0; skip-- {
		wanted := segment.Backup{Failed: hop, Class: p.Class}
		if skip == 2 {
			wanted.Next = p.Hops[1]
		}
		if b, laid := t.item(wanted.Entry().Key).(segment.Backup); laid {
			p.Hops, p.OnBackup = slices.Concat(b.Hops, p.Hops[skip:]), len(b.Hops)
			if p.Class.Once() {
				p.Class = segment.Unprotected
			}
			return t.Forward(p, ports)
		}
	}
	return "", false
}

// Shuts reports whether the link of an adjacency is to let no service's packet in.
func (t *Table) Shuts(a segment.Adjacency) bool {
	m, narrowed := t.item(segment.Members{Adjacency: a}.Entry().Key).(segment.Members)
	return narrowed && len(m.Ports) == 0
}
