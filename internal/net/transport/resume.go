package transport

import (
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/keys"
)

// A resumed handshake proves both ends by a secret from an earlier one, in place of their signatures. It still
// makes a new Diffie-Hellman key, and each end still checks that the other's key is trusted now.

// IssueTickets lets a server's clients resume. The tickets are sealed under a secret that is derived from the
// server's key, so they outlast its restart, which is when all its clients call at once. They do not outlast a change
// of Protocol, since a resumed handshake shows the certificates of the first.
func IssueTickets[R keys.Role](server *tls.Config, key keys.Private[R]) {
	server.SessionTicketsDisabled, server.Time = false, timeless
	server.SetSessionTicketKeys([][32]byte{sha256.Sum256(fmt.Appendf(nil, "cairn/%d session tickets\x00%s", Protocol, key.Secret()))})
}

// Ticket is the newest that one server has given. The zero value has none.
type Ticket struct {
	state atomic.Pointer[tls.ClientSessionState]
}

// Use has a client resume with the ticket, and keep the next in it.
func (t *Ticket) Use(client *tls.Config) {
	// crypto/tls wants a name for the cache's key, or else the connection's address.
	client.SessionTicketsDisabled, client.Time, client.ClientSessionCache, client.ServerName = false, timeless, t, "cairn"
}

// Get implements tls.ClientSessionCache.
func (t *Ticket) Get(string) (*tls.ClientSessionState, bool) {
	state := t.state.Load()
	return state, state != nil
}

// Put implements tls.ClientSessionCache. It keeps the ticket through a failed handshake, such as one with a
// server that is dying. A server that cannot open a ticket makes a full handshake, and gives another.
func (t *Ticket) Put(_ string, state *tls.ClientSessionState) {
	if state != nil {
		t.state.Store(state)
	}
}

// timeless keeps tickets from expiring after a week, which most connections outlast. The plan says for how long a key is trusted.
func timeless() time.Time { return time.Unix(1, 0) }
