package reporter

import (
	"fmt"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// supersedeLimit bounds the pause between two link-ups that the view passes over.
const supersedeLimit = 30 * time.Second

// portsSeen compares the ports with a record from the current boot.
func (m *Machine) portsSeen(span *pb.PortSpan, facts *receipt.Facts) {
	if span == nil {
		return
	}
	for i := range facts.Ports {
		if m.portSeen(&facts.Ports[i]); !m.stream.booted {
			return
		}
	}
	for _, p := range m.ports.all {
		if p.phase == settled || !facts.Covers(span, p.name) {
			continue
		}
		switch {
		case p.phase == undecided && m.keepAlives.health(p) == broken:
			m.ports.enter(p, settled)
		case p.phase == checking && p.seq != 0 && p.seq <= facts.Stream.Seq:
			m.links.supersede(p)
		case p.phase == checking && p.seq == 0 && p.missedAt < m.stream.newest.version:
			p.missedAt = m.stream.newest.version
			if p.misses++; p.misses > patience && p.tries > patience {
				m.links.offer(p)
			}
		}
	}
}

func (m *Machine) portSeen(record *fact.Port) {
	p := m.ports.named[record.Name]
	if p == nil {
		if !record.SaysUp() {
			return
		}
		p = m.ports.port(record.Name)
	}
	own := m.stream.end(p).Counter
	switch order := record.Compare(own); {
	case order > 0, order == 0 && (record.SaysUp() != p.up || p.up && record.Peer != p.peer):
		m.reboot(fmt.Errorf("%w: statement %d about port %q", ErrStolenKey, record.N, p.name))
	case order == 0:
		if p.up && p.seq != 0 && p.phase != settled {
			m.ports.tellSaved(p)
		}
		m.ports.enter(p, settled)
	case record.Boot != own.Boot && record.SaysUp() && !p.saidDown:
		m.links.recall(p, record.Peer)
	case record.Generation == own.Generation && record.Boot == own.Boot:
		m.ports.release(p, record.N)
	}
}
