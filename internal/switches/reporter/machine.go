package reporter

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/backoff"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/adjacency"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/internal/switches/relay"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Config is what a Machine needs.
type Config struct {
	Key     keys.Private[keys.Switch]
	Lineage *cert.Lineage
	// Observer may be nil. The machine calls it directly.
	Observer Observer
	// KeepAlive is the time between keep-alives on each link, or 0 for none.
	KeepAlive time.Duration
	// Certificates may be nil.
	Certificates *receipt.Cache
	// Installs asks the homes for decisions, which the driver handles itself.
	Installs bool
	// Fences asks for Effects.Gates, and tells the neighbours that they may send this switch services' packets. It needs keep-alives.
	Fences bool
	// Tokens says that the fence goes by tokens too, and Gates has those that an earlier run left in it.
	Tokens bool
	Gates  []Gate
	// Echoes says that the driver calls Echoed for each keep-alive that is missed, if the far switch forwards.
	Echoes bool
	// Numbers asks for Effects.Adjacencies. It needs Tokens, and gates then open only to switches that ask for them too.
	Numbers bool
	// Seed is the source of nonces and jitter. It must be secret, and new at every start.
	Seed [32]byte
}

// Effects is what the driver must do. Its slices are good until the next call of the machine, and
// the messages and frames in them for ever.
type Effects struct {
	// Send may be lost, repeated or reordered on its way.
	Send   []Envelope
	Frames []Frame
	// Homes, if not nil, lists the switch's homes from now on. It is set whenever the roster changes.
	Homes []*cert.Member
	// Lineage, if not nil, has grown and should be stored.
	Lineage *cert.Lineage
	// Gates, if not nil, has all that are to be open, in the order of their ports. ShutGates then has the others whose neighbours are known.
	Gates, ShutGates []Gate
	// Adjacencies, if not nil, has the numbers of the switch's links from now on. The driver takes them before the gates.
	Adjacencies *adjacency.Table
	// Answers has encoded pb.HomeMessages from the neighbours, for Machine.ReceiveAnswer. They may be anything.
	Answers [][]byte
	// These ask for a call of the Machine's method of that name. ListFlows may come much later. The first Flush asks for both.
	ListPorts, ListFlows bool
	// Wake is when to call Flush if nothing happens sooner.
	Wake time.Time
}

// Envelope is a message and the controller that it is for.
type Envelope struct {
	To      ident.Member
	Message *pb.SwitchMessage
	// Stream says that the message or its answer is too large for datagrams, or that those fail.
	Stream bool
}

// Frame is an encoded pb.LinkFrame and the port to send it from.
type Frame struct {
	Port string
	Data []byte
}

// Machine is one switch's agent without its clock and sockets. One goroutine drives it.
//
// Its own methods take the driver's calls and the controllers' proofs, and decide when to boot and to sign. The rest is done by its parts,
// each of which has pointers to those that it uses.
type Machine struct {
	shared

	stream   stream
	courier  courier
	outbox   outbox
	uplink   uplink
	relaying relaying

	flows  flowTable
	survey survey
	rules  rulesWatch

	peers      peerSet
	wiring     wiringWatch
	gates      gates
	keepAlives keepAlives
	ports      portSet
	links      links

	holdings holdings
	contest  contest
	// decided is the newest decision that the driver has taken, and decidedAt when.
	decided   stamp
	decidedAt time.Time
}

// assemble joins the parts.
func (m *Machine) assemble() {
	s := &m.shared
	m.stream = stream{shared: s}
	m.uplink = uplink{shared: s, courier: &m.courier, outbox: &m.outbox, relaying: &m.relaying, stream: &m.stream}
	m.flows = flowTable{shared: s, rules: &m.rules, stream: &m.stream, survey: &m.survey, queued: map[string]*flowChange{}}
	m.survey = survey{shared: s, flows: &m.flows, stream: &m.stream}
	m.peers = peerSet{shared: s, uplink: &m.uplink, keys: map[ident.Switch]peerKey{}}
	m.wiring = wiringWatch{shared: s, stream: &m.stream}
	m.gates = gates{shared: s, peers: &m.peers, wiring: &m.wiring}
	m.keepAlives = keepAlives{shared: s, gates: &m.gates, peers: &m.peers, stream: &m.stream, survey: &m.survey, wiring: &m.wiring, wake: &m.ports.wake}
	m.ports = portSet{shared: s, stream: &m.stream, survey: &m.survey, uplink: &m.uplink, named: map[string]*port{}}
	m.links = links{
		shared: s, gates: &m.gates, keepAlives: &m.keepAlives, peers: &m.peers, ports: &m.ports,
		relaying: &m.relaying, stream: &m.stream, uplink: &m.uplink, wiring: &m.wiring,
	}
}

// New returns a machine that knows nothing of its switch yet.
func New(now time.Time, config Config) *Machine {
	m := &Machine{shared: shared{config: config, observer: config.Observer, lineage: config.Lineage, started: now, now: now}}
	if m.observer == nil {
		m.observer = NopObserver{}
	}
	m.entropy = rand.NewChaCha8(config.Seed)
	m.random = rand.New(m.entropy)
	m.assemble()
	m.courier = courier{random: m.random, credit: credit{bytes: receipt.RestingCredit}, phase: now.Add(-time.Duration(m.random.Int64N(int64(time.Hour))))}
	m.outbox.courier = &m.courier
	m.uplink.pace()
	m.relaying = relaying{m: m, node: relay.New(&m.relaying, m.random)}
	m.chooseHomes()
	m.flows.listing.wanted, m.out.ListPorts = true, true
	return m
}

// Flush runs the timers, signs what it may, and returns the effects of all calls since the last Flush.
func (m *Machine) Flush(now time.Time) Effects {
	m.now = now
	retry := m.courier.tick(now, m.stream.stoodBy())
	role, roleWake := m.relaying.role()
	m.links.tick()
	peersWake := m.peers.askAboutWanted()
	rulesWake := m.tickRules()
	m.tickSurvey()
	listingWake := m.flows.tickListing()
	m.reviewHoldings()
	wiringWake := m.tickWiring()
	if m.ports.listed {
		m.tickStream()
	}
	m.signReports(retry)
	m.send(retry)
	relayWake := m.relaying.flush(role)
	m.out.Send = m.post()
	out := m.out
	out.Wake = earliest(m.courier.wake(), m.ports.wake, m.survey.wake(), m.stream.wake(), peersWake, listingWake, wiringWake, roleWake, relayWake, rulesWake)
	m.out = Effects{Frames: out.Frames[:0]}
	return out
}

// Status returns the machine's state.
func (m *Machine) Status() Status {
	s := &m.stream
	return Status{
		Booted: s.booted, Switch: s.id, Saved: s.saved.Position, Unconfirmed: len(s.window), Connected: m.courier.inReach(m.courier.homes),
		Starved: m.courier.waits() && m.courier.tries > 0 && !m.courier.reachesHonest(),
		Late:    m.stream.late() || !s.enrolled || m.outbox.backlog > 0,
		Settled: m.settled(),
	}
}

func (m *Machine) settled() bool {
	s := &m.stream
	return s.booted && !slices.ContainsFunc(s.window, (*report).holdsChange) && m.ports.unsettled == 0 &&
		m.flows.idle() && !m.flows.listing.busy() && m.survey.done() && !m.survey.doubtful
}

// Roster returns the newest controllers that the machine knows of.
func (m *Machine) Roster() *cert.Roster { return m.lineage.Roster() }

// earliest returns the first of the times that are set.
func earliest(times ...time.Time) (first time.Time) {
	for _, t := range times {
		if !t.IsZero() && (first.IsZero() || t.Before(first)) {
			first = t
		}
	}
	return first
}

func latest(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }

// doubled returns base, doubled n times, but at most limit.
func doubled(base time.Duration, n int, limit time.Duration) time.Duration {
	return backoff.Doubling{First: base, Longest: limit}.After(n)
}

func appendTag(tags []Tag, tag Tag) []Tag {
	if tag == 0 {
		return tags
	}
	return append(tags, tag)
}
