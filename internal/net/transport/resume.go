package transport

import (
	"crypto/sha256"
	"crypto/tls"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/keys"
)

// A resumed handshake proves both ends by a secret from an earlier one, in place of their signatures. It still
// makes a new Diffie-Hellman key, and each end still checks that the other's key is trusted now.

// IssueTickets lets a server's clients resume. The tickets are sealed under a secret that is derived from the
// server's key, so they outlast its restart, which is when all its clients call at once.
func IssueTickets[R keys.Role](server *tls.Config, key keys.Private[R]) {
	server.SessionTicketsDisabled, server.Time = false, timeless
	server.SetSessionTicketKeys([][32]byte{sha256.Sum256([]byte("cairn/1 session tickets\x00" + key.Secret()))})
}

// UseTickets has a client keep one server's newest ticket in a cache, and resume with it.
func UseTickets(client *tls.Config, cache tls.ClientSessionCache) {
	// The name is only the cache's key. Without one, a server's address would be.
	client.SessionTicketsDisabled, client.Time, client.ClientSessionCache, client.ServerName = false, timeless, cache, "cairn"
}

// timeless keeps tickets from expiring after a week, which most connections outlast. The plan says for how long a key is trusted.
func timeless() time.Time { return time.Unix(1, 0) }
