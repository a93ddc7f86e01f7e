package agent

import (
	"context"
	"net"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
)

type (
	// Key is a switch's private key.
	Key = keys.Private[keys.Switch]
	// Trust is the cluster's controllers, past and present.
	Trust = cert.Lineage
	// Controller numbers a controller.
	Controller = ident.Member
	// Position is a report's place in its switch's stream: the Boot, and the Seq within it.
	Position = evidence.Position
	// CertificateCache remembers checked certificates. Its zero value is ready for use.
	CertificateCache = receipt.Cache
)

// ParseKey reads the text of a switch's key file.
func ParseKey(text string) (Key, error) { return keys.ParsePrivate[keys.Switch](text) }

// ParseTrust reads the bytes of a trust file.
func ParseTrust(b []byte) (*Trust, error) { return cert.ParseLineage(b) }

// Config is what an Agent needs. The first three fields are required.
type Config struct {
	Key    Key
	Trust  *Trust
	Driver Driver
	// Installer puts the services' rules on the switch. With none, the agent only reports.
	Installer Installer
	// SaveTrust stores the trust after the agent has followed a change of controllers.
	SaveTrust func(*Trust) error
	Observer  Observer
	// KeepAlive is the time between keep-alives on each link. A link is down when four in a row go
	// missing in either direction. 0 relies on light alone. Both ends of a link must agree on
	// whether to use them.
	KeepAlive time.Duration
	// Dial opens a connection to a controller's address. The default is TCP.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// Schedule lets the agents of one process share a few goroutines. It must have turn called once,
	// soon, on another goroutine, and must not block. An agent asks for one turn at a time. By default
	// the turns are taken on the goroutine of Run.
	Schedule func(turn func())
	// Certificates lets the agents of one process check each certificate once between them.
	Certificates *CertificateCache
	// Seals does the same for the signatures on decisions: give all the agents one *SealCache.
	Seals SealChecker
}
