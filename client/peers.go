package client

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/cairn-sdn/cairn/internal/net/remote"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// How long a controller is asked last, after it was late and after it lied.
	shunLate = time.Second
	shunLiar = time.Minute
	// A controller heard this shortly before a read began counts as alive.
	aliveWithin = 50 * time.Millisecond
	// Controllers whose round trips differ by less than this share the load.
	equallyNear = 4 * time.Millisecond
)

// members is the controllers of the newest known epoch.
type members struct {
	lineage *cert.Lineage
	peers   []*peer
}

// only returns m with other servers to ask.
func (m *members) only(peers ...*peer) *members { return &members{m.lineage, peers} }

func (m *members) named(name string) (*peer, error) {
	i := slices.IndexFunc(m.peers, func(p *peer) bool { return p.Name == name })
	if i < 0 {
		return nil, fmt.Errorf("the cluster has no controller named %q", name)
	}
	return m.peers[i], nil
}

// peer is the connection to one controller, and how it has behaved.
type peer struct {
	cert.Member
	api      *remote.Server
	audience remote.Audience
	// lastLed is the Client's count of leads when this one last had its turn.
	lastLed atomic.Uint64

	mu         sync.Mutex
	heard      time.Time
	head       *pb.HeadResponse
	shunnedTil time.Time
	silence    silence
	// boastedTil is until when it may not choose the version of a read.
	boastedTil time.Time
	// unbackedTil is until when it gets little time to prove a version that only it claims.
	unbackedTil time.Time
	roundTrip   time.Duration
	// queuedTil is when each of its queues is expected to be free.
	queuedTil [bulkQueue + 1]time.Time
}

func (p *peer) distance() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.roundTrip
}

// connect makes the peers of a lineage, keeping those of old that have not changed.
func (c *Client) connect(lineage *cert.Lineage, old []*peer) *members {
	m := &members{lineage: lineage}
	for _, member := range lineage.Roster().Members {
		i := slices.IndexFunc(old, func(p *peer) bool {
			return p.Name == member.Name && p.Site == member.Site && p.APIAddress == member.APIAddress && p.Key.Public() == member.Key.Public()
		})
		if i >= 0 {
			m.peers = append(m.peers, old[i])
		} else {
			m.peers = append(m.peers, &peer{Member: member, api: remote.Controller(c.identity, c.dial, &member)})
		}
	}
	return m
}

// caught notes that a controller lied, and returns the error that says so.
func (c *Client) caught(p *peer, err error) error {
	lie := &LieError{Controller: p.Name, Err: err}
	p.shun(shunLiar)
	c.alarm(lie)
	return lie
}

func (p *peer) shun(d time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if until := time.Now().Add(d); until.After(p.shunnedTil) {
		p.shunnedTil = until
	}
}

// failed names the controller in err, unless that is nil.
func (p *peer) failed(err error) error {
	if err == nil {
		return nil
	}
	return peerError{p.Name, err}
}

// peerError keeps the words that a controller chose short, and harmless on a terminal.
type peerError struct {
	name string
	err  error
}

func (e peerError) Error() string {
	quoted := fmt.Sprintf("%.300q", transport.Explain(e.err))
	return e.name + ": " + strings.ReplaceAll(quoted[1:len(quoted)-1], `\"`, `"`)
}

// errGone matches a server's word that it no longer holds the version.
var errGone = errors.New("the version has gone")

// errFull matches its word that it has no room.
var errFull = errors.New("the server has no room")

func (e peerError) Is(target error) bool {
	code := connect.CodeOf(e.err)
	return target == errGone && code == connect.CodeOutOfRange || target == errFull && code == connect.CodeResourceExhausted
}

func (e peerError) Unwrap() error { return e.err }

// What a controller's rank rises by.
const lateRank, unheardRank, liarRank = 1, 2, 4

// rank orders the controllers by how likely they are to answer for a version soon, best first.
func (p *peer) rank(since time.Time, version uint64) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	rank := 0
	if shunned := time.Until(p.shunnedTil); shunned > shunLate {
		rank += liarRank
	} else if shunned > 0 {
		rank += lateRank
	}
	if p.heard.Before(since.Add(-aliveWithin)) || p.head.GetStale() && p.head.GetVersion() < version {
		rank += unheardRank
	}
	return rank
}

// inOrder returns h's peers best first, and those of one rank by their distance and queue. Chance
// blurs those by as long as the work will take, so that heavy reads are spread over all.
func (h head) inOrder(in queueKind, work time.Duration) []*peer {
	type standing struct {
		rank     int
		distance time.Duration
	}
	of := make(map[*peer]standing, len(h.peers))
	for _, p := range h.peers {
		of[p] = standing{p.rank(h.began, h.version), p.distance() + p.queue(in) + rand.N(equallyNear+work)}
	}
	return slices.SortedFunc(slices.Values(h.peers), func(a, b *peer) int {
		return cmp.Or(cmp.Compare(of[a].rank, of[b].rank), cmp.Compare(of[a].distance, of[b].distance))
	})
}
