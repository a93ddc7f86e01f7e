// Package client reads a Cairn cluster without believing any one controller.
//
// Facts come with Merkle proofs under a commit certificate. A route needs
// matching signed answers from f+1 controllers, or else is worked out from proved
// facts. An answer counts as fresh only if a quorum was asked, and is otherwise
// tagged stale. A Client never goes back to an older version without that tag,
// and follows changes of membership by itself.
//
// One Client serves any number of goroutines, and should be shared: it gathers
// their route questions into common requests.
package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/remote"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/process/opaque"
	"github.com/cairn-sdn/cairn/internal/query/coalesce"
	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/setup/desk"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
)

// The errors that callers may want to tell apart, with errors.Is.
var (
	// ErrUnavailable means that too few controllers gave an answer that could be verified.
	ErrUnavailable = errors.New("no verified answer")
	// ErrDenied means that the cluster or the mirror refuses this client, as it does once the key has left the plan.
	// Trying again does not help.
	ErrDenied = errors.New("access is denied")
	// ErrNotFound means that the view verifiably lacks the switch or port that was named. Its text says
	// of which version that is, and whether it is stale.
	ErrNotFound = lookup.ErrNotFound
)

// opaqueWitness lets cairnctl keep the certificate of a change that it has seen.
type opaqueWitness = opaque.Box[*remote.Witness]

// Client reads one cluster. It is safe for concurrent use.
type Client struct {
	opaqueWitness
	cluster   ident.Cluster
	key       keys.Private[keys.Reader]
	identity  *transport.Identity
	dial      transport.DialFunc
	saveTrust func(*cert.Lineage) error
	alarm     func(error)
	// mirror, unless nil, is read from instead of the controllers.
	mirror *peer

	ctx   context.Context // ends at Close
	close context.CancelFunc

	following sync.Mutex
	members   atomic.Pointer[members]
	// floor is the newest version that the caller has been given, by a read, a watch or a copy. Whatever is older is tagged stale.
	floor highest
	// backed is the newest version that is known to be saved.
	backed   highest
	witness  remote.Witness
	heads    sharedHeads
	barriers coalesce.Group[head]
	routes   gatherer
	leads    atomic.Uint64
	lastPlan atomic.Pointer[knownPlan]
	own      ownRoutes
	holds    holds
	uses     uses
}

// Option changes how a Client is made.
type Option func(*Client)

// WithDial opens connections to the controllers' API addresses through dial, instead of TCP.
func WithDial(dial func(ctx context.Context, addr string) (net.Conn, error)) Option {
	return func(c *Client) { c.dial = dial }
}

// WithTrustSaver calls save with the new trust file after each change of
// membership. Open sets one that rewrites the file.
func WithTrustSaver(save func(trust []byte) error) Option {
	return func(c *Client) {
		c.saveTrust = func(l *cert.Lineage) error { return save(l.Bytes()) }
	}
}

// WithAlarm calls alarm, from any goroutine, with trouble that the client has
// worked round: a *LieError, a trust file that could not be saved, or a controller that has
// followed a void recovery order or a rival list of controllers.
func WithAlarm(alarm func(error)) Option {
	return func(c *Client) { c.alarm = alarm }
}

// LieError says that a controller gave an answer that was shown to be false.
type LieError struct {
	Controller string
	Err        error
}

func (e *LieError) Error() string { return fmt.Sprintf("%s lied: %v", e.Controller, e.Err) }

// Unwrap returns what was wrong with the answer.
func (e *LieError) Unwrap() error { return e.Err }

// Open returns a client, given the path of a reader's client.toml. It connects at the first read.
func Open(path string, options ...Option) (*Client, error) {
	loaded, err := config.LoadClient(path)
	if err != nil {
		return nil, err
	}
	save := func(c *Client) {
		c.saveTrust = func(l *cert.Lineage) error { return config.SaveTrust(loaded.Trust, l) }
	}
	c := newClient(loaded.Key, loaded.Lineage, append([]Option{save}, options...))
	c.witness.See(desk.Of(loaded).Newest(loaded.Lineage))
	return c, nil
}

// New returns a client, given the contents of a reader's key file and of the
// cluster's trust file. It connects at the first read.
func New(key string, trust []byte, options ...Option) (*Client, error) {
	private, err := keys.ParsePrivate[keys.Reader](key)
	if err != nil {
		return nil, fmt.Errorf("reader key: %w", err)
	}
	lineage, err := cert.ParseLineage(trust)
	if err != nil {
		return nil, fmt.Errorf("trust file: %w", err)
	}
	return newClient(private, lineage, options), nil
}

func newClient(key keys.Private[keys.Reader], lineage *cert.Lineage, options []Option) *Client {
	c := &Client{
		cluster:   lineage.Cluster(),
		key:       key,
		identity:  transport.NewIdentity(key),
		dial:      transport.TCP{}.Dial,
		saveTrust: func(*cert.Lineage) error { return nil },
		alarm:     func(error) {},
		holds:     holds{of: map[uint64]*holding{}},
		uses:      uses{told: map[uint64]time.Time{}},
	}
	c.opaqueWitness = opaque.Wrap(&c.witness)
	for _, option := range options {
		option(c)
	}
	c.ctx, c.close = context.WithCancel(context.Background())
	c.members.Store(c.connect(lineage, nil))
	return c
}

// Trust returns the trust file, with every change of membership that is known to be in effect.
func (c *Client) Trust() []byte { return c.members.Load().lineage.Bytes() }

// untilClosed returns a context that also ends at Close.
func (c *Client) untilClosed(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(c.ctx, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}

// Close ends the reads in progress and closes the connections.
func (c *Client) Close() {
	c.close()
	if c.mirror != nil {
		c.mirror.api.Close()
	}
	for _, p := range c.members.Load().peers {
		p.api.Close()
	}
}
