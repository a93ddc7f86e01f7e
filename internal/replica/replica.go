// Package replica is a whole controller as a pure state machine: events in, effects out, with no
// clock, socket, disk or goroutine. It joins its own pending entries (home), the order of everyone's
// batches (lanes), the making of blocks (derive), agreement on them (consensus), the leader's deadline
// (pace), each peer's budget (police), when to repeat (lag) and catch-up, and adds the rules for restarting.
// The server and the simulator both drive it through Machine.
package replica

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/catchup"
	"github.com/cairn-sdn/cairn/internal/replica/consensus"
	"github.com/cairn-sdn/cairn/internal/replica/derive"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/replica/home"
	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/replica/pace"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

type node = consensus.Node[applied]

// Replica is an honest Machine.
type Replica struct {
	self   cert.Signer
	host   *pb.Host
	random *rand.ChaCha8
	limits lanes.Limits
	surge  pace.Surge

	lineage *cert.Lineage
	// words is for withWords.
	words *cert.Lineage
	// head is the newest final version. It is of an older epoch while the anchor is being fetched.
	head  durable.Head
	core  *consensus.Core[applied]
	lanes *lanes.Term[*derive.Parcel]
	home  *home.Home

	// now is the driver's time, and awake the reading of the clock that deadlines are kept by.
	now       time.Time
	wallAt    func(time.Time) time.Time
	clock     pace.Clock
	awake     time.Duration
	heartbeat time.Time

	disk     disk
	chain    chain
	display  display
	peers    peers
	monitor  monitor
	restart  restart
	recovery recovery
	meetings meetings
	charges  charges
	order    order
	halt     halt
	// beginning is the first version that the controller has seen of an epoch, if it saw that begin.
	beginning cert.Header
	outlived  outlived
	// spines has, by epoch, the certificates that others' are compared with, and compared is the newest target among them.
	spines   map[uint64]*spine
	compared cert.Mark
	// later is what present members have signed of a certificate of a later epoch.
	later *certified

	status Status
	out    Effects
}

// New returns a replica that starts from what its disk held.
func New(now time.Time, config Config, state durable.State) *Replica {
	memo := new(view.Memo)
	r := &Replica{
		self: config.Signer, random: rand.NewChaCha8(config.Seed),
		lineage: state.Lineage, head: state.Head, home: home.New(state.Head.View, memo, config.Workers),
		peers:    peers{known: map[ident.Member]*peer{}},
		restart:  restart{incarnation: state.Memory.GetIncarnation(), lost: state.Memory.GetLost(), host: state.Memory.GetHost()},
		meetings: meetings{held: config.Meets, unmet: config.Meets},
		host:     config.Host,
		spines:   map[uint64]*spine{},
		wallAt:   config.Wall,
		recovery: recovery{server: catchup.NewServer()},
	}
	r.recovery.follower = catchup.NewFollower(config.Signer.ID, r.random.Uint64())
	r.chain = chain{checker: derive.NewChecker(views{r}, memo, config.Workers), whole: map[ident.Hash][]*derive.Parcel{}}
	r.setLimits()
	r.tick(now)
	r.startEpoch(consensus.Memory{
		Incarnation: r.restart.incarnation, Counter: state.Memory.GetCounter(),
		TermEnd: state.TermEnd, Lock: state.Lock, Prepared: state.Prepared, Blocks: state.Blocks,
	})
	for _, v := range state.Memory.GetWitnessed() {
		r.peer(ident.Member(v.Member)).newest = v
	}
	fork := state.Memory.GetFork()
	r.beginning, _ = cert.ParseHeader(state.Memory.GetBeginning()) // Most disks have none.
	for _, h := range []halt{haltFor(fork), r.haltForVoid(r.lineage.Judge(fork.GetVoids()))} {
		if !r.halted() {
			r.stop(h)
		}
	}
	if config.Held != "" { // This outlasts any other reason.
		r.stop(halt{why: config.Held, epoch: max(r.roster().Epoch+1, config.HeldUntil) - 1, fork: r.halt.fork})
	}
	r.judgeDisk(config.Watermark, &state)
	for _, f := range config.Replayed {
		r.compare(r.ofKnownEpoch(f.Certificate))
	}
	r.startProbe()
	r.display.stored, r.display.gained = r.head.Place(), r.awake
	r.publish(Commit{Head: r.head, CaughtUp: true})
	if r.head.Header.Epoch == r.roster().Epoch && !r.head.Header.NextRoster.IsZero() {
		r.endEpoch()
	}
	return r
}

// Step takes one event.
func (r *Replica) Step(now time.Time, event Event) {
	r.tick(now)
	switch e := event.(type) {
	case Received:
		r.receive(e.From, e.Message)
	case HungUp:
		r.hungUp(e.From)
	case Introduced:
		r.introduced(e.Change)
	case Abused:
		r.offence(e.From, e.Err)
	case Witnessed:
		r.witnessed(e.Certificate)
	case Recalled:
		r.recalled(e.Kept, cert.Bare(e.Shown))
	case Met:
		r.meetings.unmet, r.meetings.done = false, e.Round
	case Testified:
		r.testified(e.Testimony)
	case Vouched:
		r.restart.current = r.restart.current || !r.unplaced()
	case Submitted:
		r.submit(e.Entry, r.now.Before(r.status.WritableUntil))
	case Insisted:
		r.submit(e.Entry, r.core.Voting())
	case Synced:
		r.synced(e.Sync)
	case CheckpointDue:
		r.disk.checkpointDue = r.disk.checkpointDue || !r.disk.checkpointing && (!e.Repeated || !r.hurrying())
	case Checkpointed:
		r.checkpointed()
	case finished:
		e(r)
	}
}

// finished is the event that a job returns: what to do with its result.
type finished func(*Replica)

func (finished) event() {}

// start has work done on another goroutine, which must leave the replica alone.
func (r *Replica) start(priority Priority, work func() finished) {
	r.out.Jobs = append(r.out.Jobs, Job{Priority: priority, Run: func() Event { return work() }})
}

// Flush works out what follows from the events so far, and from the time.
func (r *Replica) Flush(now time.Time) Effects {
	r.tick(now)
	if !r.out.Wake.After(now) {
		r.out.Wake = time.Time{} // This is the call that the events asked for.
	}
	Probed.Store(r)
	r.drain()
	r.followEpoch()
	if r.beatDue() {
		r.beat()
	}
	r.catchUp()
	r.advanceRestart()
	r.followLoad()
	r.fillLane()
	r.runLanes()
	r.makeBlocks()
	r.review()
	if r.drain() {
		r.wakeAt(now) // The lanes have moved.
	}
	r.followSpine()
	r.persist()
	r.show()
	r.showLife()
	r.wakeAt(r.heartbeat)

	out := r.out
	out.Status = r.describe()
	r.out = Effects{}
	return out
}

// tick reads the clock. The monitor has the replica woken four times in a heartbeat, so a longer gap is a pause.
func (r *Replica) tick(now time.Time) {
	r.now, r.awake = now, r.clock.Advance(now, r.limits.Heartbeat*3/10)
}

func (r *Replica) setLimits() {
	plan := r.head.View.Plan().Head()
	if r.limits = lanes.NewLimits(plan.Latency, plan.Rate, r.roster().N()).Across(plan.RoundTrip()); r.status.Surge {
		r.limits = r.limits.InSurge()
	}
	if r.lanes != nil {
		r.lanes.SetLimits(r.limits)
	}
}

// beatDue lets a beat come a little early if a vote is going out, so that its pings share the packets.
func (r *Replica) beatDue() bool {
	wait := r.heartbeat.Sub(r.now)
	return wait <= 0 || wait < r.limits.Pulse/5 && slices.ContainsFunc(r.out.Send, func(e Envelope) bool { return e.Message.GetVote() != nil })
}

// beat does all that is periodic, and so makes up for any lost message.
func (r *Replica) beat() {
	if r.heartbeat.Before(r.now) {
		r.heartbeat = r.now
	}
	r.heartbeat = r.heartbeat.Add(r.limits.Pulse)
	r.ping()
	r.probe()
	r.showFork()
	r.showOutlived()
	r.showDecision()
	r.showLater()
	r.announceStored()
	r.storeWitnessed()
	r.core.Retry(r.peers.lags)
	r.lanes.Retry(r.awake, r.peers.lags)
	r.recovery.follower.SetLags(r.peers.lags, r.limits.Pulse)
	r.home.Sweep(r.awake)
	r.monitor.repeat, r.chain.sweep = true, true
	r.status.Peers = r.describePeers()
}

// drain carries out what the core asks for, and reports whether there is a new certificate.
func (r *Replica) drain() bool {
	out := r.core.Take()
	r.store(out.Store...)
	for _, m := range out.Send {
		r.send(m.To, m.Body)
	}
	for _, m := range out.Promises {
		r.promise(m)
	}
	r.chargeLies(&out)
	if len(out.Final) > 0 {
		r.finalize(out.Final)
	}
	r.followTerm()
	return r.followCertificates()
}

func (r *Replica) roster() *cert.Roster { return r.lineage.Roster() }

// member goes by the key, since an order may give the controller's number in a rival history to another.
func (r *Replica) member() bool { return r.roster().WithKey(r.self.Key.Public().Array()) != nil }

func (r *Replica) send(to []ident.Member, m *pb.PeerMessage) {
	r.out.Send = append(r.out.Send, Envelope{To: to, Message: m})
}

func (r *Replica) sendBulk(to []ident.Member, m *pb.PeerMessage) {
	r.peers.meter.SentBulk(to)
	r.out.Send = append(r.out.Send, Envelope{To: to, Message: m, Bulk: true})
}

func (r *Replica) sendTo(to ident.Member, m *pb.PeerMessage) { r.send([]ident.Member{to}, m) }

func (r *Replica) wakeAt(t time.Time) {
	if !t.IsZero() && (r.out.Wake.IsZero() || t.Before(r.out.Wake)) {
		r.out.Wake = t
	}
}

// wakeWhen is wakeAt for a reading of the awake clock.
func (r *Replica) wakeWhen(awake time.Duration) {
	if awake != lanes.Never {
		r.wakeAt(r.now.Add(awake - r.awake))
	}
}
