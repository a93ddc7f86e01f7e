package lag

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// Meter works out the peers' lags from their answers to pings. The zero value is ready for use.
type Meter struct {
	// pings counts those sent, and nonces are those of the last few.
	pings  int
	nonces []uint64
	lines  map[ident.Member]*line
}

// line holds, for each of the two connections to a peer, the number of the newest ping that nothing is still queued before.
type line struct {
	normal, bulk int
	// bulkBefore is the first ping that follows all the bulk that has been sent.
	bulkBefore int
}

func (m *Meter) line(peer ident.Member) *line {
	if m.lines == nil {
		m.lines = map[ident.Member]*line{}
	}
	if m.lines[peer] == nil {
		m.lines[peer] = &line{normal: m.pings, bulk: m.pings}
	}
	return m.lines[peer]
}

// BulkNonce returns the nonce for the copy of a ping that follows the bulk.
func BulkNonce(nonce uint64) uint64 { return ^nonce }

// SentBulk notes a message on the connections for bulk, which have queues of their own.
func (m *Meter) SentBulk(to []ident.Member) {
	for _, peer := range to {
		m.line(peer).bulkBefore = m.pings + 1
	}
}

// Ping notes a heartbeat's ping. It returns the lags, and the peers that must also be pinged behind the bulk that they were sent.
func (m *Meter) Ping(nonce uint64, peers []ident.Member) (lags Lags, bulk []ident.Member) {
	lags = make(Lags, len(peers))
	for _, peer := range peers {
		l := m.line(peer)
		lags[peer] = min(Lag(max(m.pings-min(l.normal, l.bulk), 0)), Most)
		if l.bulk < l.bulkBefore {
			bulk = append(bulk, peer)
		} else {
			l.bulk = m.pings + 1
		}
	}
	m.pings, m.nonces = m.pings+1, append(m.nonces[max(len(m.nonces)-int(Most), 0):], nonce)
	return lags, bulk
}

// Pong notes an answer.
func (m *Meter) Pong(peer ident.Member, nonce uint64) {
	l := m.line(peer)
	l.normal, l.bulk = max(l.normal, m.number(nonce)), max(l.bulk, m.number(BulkNonce(nonce)))
}

// number returns which ping had a nonce, or 0.
func (m *Meter) number(nonce uint64) int {
	if i := slices.Index(m.nonces, nonce); i >= 0 {
		return m.pings - len(m.nonces) + i + 1
	}
	return 0
}
