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
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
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

const (
	// DefaultKeepAlive is the time between keep-alives unless another is set.
	DefaultKeepAlive = 100 * time.Millisecond
	// MaxKeepAlive is the longest that may be set.
	MaxKeepAlive = reporter.MaxKeepAlive
	// LightOnly turns keep-alives off, at both ends of each link. It is for a switch whose Light goes out
	// at any failure or change of the far end, as under BFD, and for simulations. A Fencer cannot use it.
	LightOnly time.Duration = -1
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
	// SaveTrust stores the trust after the agent has followed a change of controllers. Calls come one at a
	// time, on a goroutine of their own, so they may wait for a disk.
	SaveTrust func(*Trust) error
	Observer  Observer
	// KeepAlive is the time between keep-alives on each link: from 1 ms to MaxKeepAlive, 0 for
	// DefaultKeepAlive, or LightOnly. A link is down when four in a row go missing in either direction.
	KeepAlive time.Duration
	// Dial opens a connection to a controller's address. The default is TCP. If it is set and Datagrams is not, all
	// the agent's traffic goes through it, as a proxy or a network that bars UDP needs.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// Datagrams is the socket for reports and receipts, which agents may share. With neither it nor Dial, the agent opens its own.
	Datagrams *Datagrams
	// Schedule lets the agents of one process share a few goroutines. It must have turn called once,
	// soon, on another goroutine, and must not block. An agent asks for one turn at a time. By default
	// the turns are taken on the goroutine of Run.
	Schedule func(turn func())
	// Alarm stands in for the agent's timer. It must have ring called at that time or soon after, on any goroutine, unless it is
	// called again first. Neither of the two may block.
	Alarm func(at time.Time, ring func())
	// Certificates lets the agents of one process check each certificate once between them.
	Certificates *CertificateCache
	// Seals does the same for the signatures on decisions: give all the agents one *SealCache.
	Seals SealChecker
}
