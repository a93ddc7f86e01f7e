// Package gateway is a controller's side of its switches' connections. It takes reports, and gives
// receipts, refusals and certified records.
//
// A few goroutines read all the connections, and a small crew writes to them in turn.
// Nothing is queued for a switch but a few notes of what it is owed, and the writer proves those
// against whatever version is then the latest. So a switch that does not read costs no memory and
// delays nobody, and a commit costs the controller's own goroutine one look-up for each reporter.
//
// Under load, handshakes wait by their errands (admission.go), reports wait at the gate (gate.go), and
// switches are told to keep their changes unsigned (hold.go).
package gateway

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/cairn-sdn/cairn/internal/process/cores"
	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// sessionsPerSwitch lets a switch come back before its old connection is seen to be dead.
	sessionsPerSwitch = 2
	// maxWriters bounds the crew, which otherwise may use half of the cores.
	maxWriters = 4
	// A switch may cause workRate of evidence.Work a second, a tenth of a core, and workBurst at
	// once, which is a table of 100,000 flows. Past that its connections are read more slowly.
	workRate, workBurst = 100_000, 256_000
)

// The refusals after which a switch sends its report again.
var (
	ErrStale = errors.New("the controller is not in touch with a quorum")
	ErrBusy  = errors.New("the controller is busy")
)

// Config is what a Gateway needs.
type Config struct {
	Key  keys.Private[keys.Controller]
	Ring *versions.Ring
	// Submit passes on a report from the switch that it names. It returns false if there is no room.
	Submit func(*evidence.Entry) bool
	// Hedged, if set, is told of each small report that a switch sends after waiting for another home.
	Hedged func(r *evidence.Report, waitedFor ident.Member)
	// Witnessed, if set, is given the certificate in each hello, unverified.
	Witnessed func(*pb.Certificate)
	// Testified, if set, is given the changes of membership that a switch with an unknown roster has followed, unverified.
	Testified func(*pb.Testimony)
	// Polled answers a poll that a switch carries for another, or returns nil.
	Polled func(now time.Time, carrier ident.Switch, poll *pb.RelayParcel) *pb.RelayParcel
	// Offence records bad input against the TLS identity that sent it.
	Offence func(who string, err error)
	// Connections bounds the open connections. 0 means no bound.
	Connections int
}

// newsRate is how many switches a second are told of a conviction or a new roster.
const newsRate, newsBurst = 200, 16

// Gateway serves switches.
type Gateway struct {
	config Config
	// proved is the latest version, with what all its records share.
	proved  atomic.Pointer[provedVersion]
	crowded atomic.Bool
	// silent is the peers that the controller does not hear from, and alarm says that it has changed.
	silent  atomic.Pointer[[]uint32]
	alarm   chan struct{}
	stalled chan map[ident.Switch]uint64
	// replanned says that the plan has changed.
	replanned chan struct{}
	gate      gate
	crew      crew
	expectant expectant

	mu       sync.Mutex
	switches map[ident.Switch]*client
	sessions int
	// parked sessions wait for the next version, and refused ones for the controller to be fresh.
	parked, refused map[*session]struct{}
	// plan and news are what the sessions were last checked against.
	plan ident.Hash
	news news
	// untold sessions have yet to hear the news. They are told a few at each commit, since its proof
	// costs as much as ten receipts.
	untold round
	// crowd sets crowded, and unwarned sessions have yet to hear of its last change.
	crowd    crowd
	unwarned round
	line     holdLine
}

// round is sessions that wait for their turn, at a limited rate.
type round struct {
	left []*session
	pace *rate.Limiter
}

func (r *round) begin(g *Gateway) {
	r.left = nil
	g.each(func(s *session) { r.left = append(r.left, s) })
}

func (r *round) advance(now time.Time, do func(*session)) {
	for ; len(r.left) > 0 && r.pace.AllowN(now, 1); r.left = r.left[1:] {
		do(r.left[0])
		r.left[0] = nil
	}
}

// client is one switch. It outlives its connections, so that a new one brings no new tokens.
type client struct {
	// sessions is oldest first. It is replaced, never changed.
	sessions []*session
	limiter  *rate.Limiter
}

// New returns a Gateway.
func New(config Config) *Gateway {
	g := &Gateway{
		config: config, crew: crew{size: min(max(cores.Count()/2, 1), maxWriters), wake: make(chan struct{})},
		switches: map[ident.Switch]*client{},
		parked:   map[*session]struct{}{}, refused: map[*session]struct{}{},
		untold: round{pace: rate.NewLimiter(newsRate, newsBurst)}, unwarned: round{pace: rate.NewLimiter(crowdNewsRate, crowdNewsBurst)},
	}
	g.crew.prepare, g.alarm, g.replanned = g.warm, make(chan struct{}, 1), make(chan struct{}, 1)
	g.stalled = make(chan map[ident.Switch]uint64, maxStalled)
	g.silent.Store(new([]uint32))
	return g
}

// Connections returns the number of switches' connections.
func (g *Gateway) Connections() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.sessions
}

// Committed tells of a version that is in the Ring, and of the reporters in its block. Nil switches
// means that any stream may have moved. It never waits for a switch.
func (g *Gateway) Committed(v *versions.Version, switches []ident.Switch) {
	now := time.Now()
	var own []ident.Switch
	if switches != nil {
		own = g.expectant.take(make([]ident.Switch, 0, 256), switches)
	}
	for _, r := range g.gate.committed(now, v.View.Position, own) {
		r.session.submit(r.entry)
	}
	load := g.gate.load(now)
	promise, _ := v.View.Plan().Promise()
	fresh, _ := g.config.Ring.Fresh()
	g.mu.Lock()
	defer g.mu.Unlock()
	if switches == nil {
		g.each((*session).streamMoved)
	}
	g.line.call(load.spare)
	hold := g.crowded.Load() && g.line.stands(load.spare)
	for _, sw := range own {
		sessions := g.sessionsOf(sw)
		for _, s := range sessions {
			if hold {
				g.line.join(s)
			}
			if s.streamMoved(); len(sessions) > 1 {
				s.nudge() // The others may be of another holder of the key.
			}
		}
	}
	if p := v.View.Plan(); p.Hash() != g.plan {
		g.plan = p.Hash()
		g.each(func(s *session) { s.closeIfBarred(g.config.Ring.Plan()) })
		select {
		case g.replanned <- struct{}{}:
		default:
		}
	}
	if news := newsOf(v); !news.equal(g.news) {
		g.news = news
		g.untold.begin(g)
	}
	if crowded := g.crowd.crowded(now, load.delay, promise); g.crowded.Swap(crowded) != crowded {
		g.unwarned.begin(g)
	}
	g.untold.advance(now, (*session).tell)
	g.unwarned.advance(now, (*session).nudge)
	drain(g.parked, (*session).nudge)
	if fresh {
		drain(g.refused, (*session).resume)
	}
}

// Refuse tells a switch that its report was not taken. The error is ErrStale, ErrBusy, or the
// view's reason for which the report cannot commit.
func (g *Gateway) Refuse(sw ident.Switch, at evidence.Position, err error) {
	if !errors.Is(err, ErrBusy) { // Room that the controller lacks is better left unused for a while.
		g.gate.leave(sw, at)
	}
	g.mu.Lock()
	sessions := g.sessionsOf(sw)
	g.mu.Unlock()
	if errors.Is(err, view.ErrForged) && len(sessions) > 0 {
		g.config.Offence("switch "+sessions[0].name, err)
	}
	for _, s := range sessions {
		s.refuse(at, err)
	}
}

func (g *Gateway) sessionsOf(sw ident.Switch) []*session {
	if c := g.switches[sw]; c != nil {
		return c.sessions
	}
	return nil
}

func (g *Gateway) each(do func(*session)) {
	for _, c := range g.switches {
		for _, s := range c.sessions {
			do(s)
		}
	}
}

func drain(set map[*session]struct{}, do func(*session)) {
	for s := range set {
		do(s)
	}
	clear(set)
}

func (g *Gateway) enlist(set map[*session]struct{}, s *session) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if slices.Contains(g.sessionsOf(s.sw), s) {
		set[s] = struct{}{}
	}
}

// add registers a session, and ends the switch's oldest if it has too many. It returns false if the
// session has ended.
func (g *Gateway) add(s *session) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if s.listed = s.ctx.Err() == nil; !s.listed {
		return false
	}
	c := g.switches[s.sw]
	if c == nil {
		c = &client{limiter: rate.NewLimiter(workRate, workBurst)}
		g.switches[s.sw] = c
	}
	if len(c.sessions) == sessionsPerSwitch {
		c.sessions[0].close()
		g.unlist(c.sessions[0])
	}
	c.sessions, s.limiter = append(slices.Clip(c.sessions), s), c.limiter
	g.sessions++
	// The plan may have changed since the handshake.
	s.closeIfBarred(g.config.Ring.Plan())
	return true
}

func (g *Gateway) remove(s *session) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if s.listed {
		g.unlist(s)
	}
}

func (g *Gateway) unlist(s *session) {
	c := g.switches[s.sw]
	if i := slices.Index(c.sessions, s); i >= 0 {
		c.sessions = slices.Concat(c.sessions[:i], c.sessions[i+1:])
		g.sessions--
	}
	delete(g.parked, s)
	delete(g.refused, s)
}

func (s *session) closeIfBarred(p *plan.Plan) {
	if sw, ok := p.WithKey(s.key); !ok || sw != s.sw {
		s.close()
	}
}
