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
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/view"
)

type node = consensus.Node[applied]

// Replica is an honest Machine. Its own methods take a block from the lanes to the head, enter epochs, and hand each
// event to a part. A part has pointers to the parts that it uses, which are among those listed before it.
type Replica struct {
	shared

	clock     pace.Clock
	heartbeat time.Time
	surge     pace.Surge
	order     order

	peers         peers
	disk          disk
	chain         chain
	catchingUp    catchingUp
	charges       charges
	meetings      meetings
	display       display
	restart       restart
	monitor       monitor
	forks         forks
	recoveryOrder recoveryOrder
	witnesses     witnesses
}

// assemble joins the parts, and gives them what the disk remembers.
func assemble(config Config, state *durable.State) *Replica {
	memo := new(view.Memo)
	r := &Replica{shared: shared{
		self: config.Signer, random: rand.NewChaCha8(config.Seed), wallAt: config.Wall,
		lineage: state.Lineage, head: state.Head, home: home.New(state.Head.View, memo, config.Workers),
	}}
	s := &r.shared
	r.peers = peers{shared: s, known: map[ident.Member]*peer{}}
	r.disk = disk{shared: s, memory: r.memory}
	r.chain = chain{shared: s, checker: derive.NewChecker(views{&r.charges}, memo, config.Workers), whole: map[ident.Hash][]*derive.Parcel{}}
	r.catchingUp = catchingUp{shared: s, server: catchup.NewServer(), follower: catchup.NewFollower(config.Signer.ID, r.random.Uint64())}
	r.charges = charges{shared: s, peers: &r.peers}
	r.meetings = meetings{shared: s, chain: &r.chain, peers: &r.peers, held: config.Meets, unmet: config.Meets}
	r.display = display{shared: s, chain: &r.chain, disk: &r.disk, meetings: &r.meetings, peers: &r.peers, catchingUp: &r.catchingUp}
	r.restart = restart{
		shared: s, disk: &r.disk, peers: &r.peers, catchingUp: &r.catchingUp,
		incarnation: state.Memory.GetIncarnation(), alias: state.Memory.GetAlias(), lost: state.Memory.GetLost(), host: state.Memory.GetHost(), here: config.Host,
	}
	r.forks = forks{shared: s, disk: &r.disk, peers: &r.peers, catchingUp: &r.catchingUp, spines: map[uint64]*spine{}}
	r.recoveryOrder = recoveryOrder{shared: s, disk: &r.disk}
	r.witnesses = witnesses{shared: s, forks: &r.forks, peers: &r.peers, recoveryOrder: &r.recoveryOrder, restart: &r.restart}
	return r
}

// New returns a replica that starts from what its disk held.
func New(now time.Time, config Config, state durable.State) *Replica {
	r := assemble(config, &state)
	r.setLimits()
	r.tick(now)
	r.startEpoch(consensus.Memory{
		Incarnation: r.restart.incarnation, Counter: state.Memory.GetCounter(),
		TermEnd: state.TermEnd, Lock: state.Lock, Prepared: state.Prepared, Blocks: state.Blocks,
	})
	for _, v := range state.Memory.GetWitnessed() {
		r.peers.of(ident.Member(v.Member)).newest = v
	}
	fork := state.Memory.GetFork()
	r.recoveryOrder.beginning, _ = cert.ParseHeader(state.Memory.GetBeginning()) // Most disks have none.
	for _, h := range []halt{haltFor(fork), r.recoveryOrder.haltForVoid(r.lineage.Judge(fork.GetVoids()))} {
		if !r.halted() {
			r.stop(h)
		}
	}
	if config.Held != "" { // This outlasts any other reason.
		r.stop(halt{why: config.Held, epoch: max(r.roster().Epoch+1, config.HeldUntil) - 1, fork: r.halt.fork})
	}
	r.restart.judgeDisk(config.Watermark, &state)
	for _, f := range config.Replayed {
		r.forks.compare(r.forks.ofKnownEpoch(f.Certificate))
	}
	r.restart.startProbe()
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
		r.peers.hungUp(e.From)
	case BulkDown:
		r.peers.bulkDown = e.Peers
	case Introduced:
		r.introduced(e.Change)
	case Abused:
		r.peers.offence(e.From, e.Err)
	case Witnessed:
		r.witnesses.witnessed(e.Certificate)
	case Recalled:
		r.forks.recalled(e.Kept, cert.Bare(e.Shown))
	case Met:
		r.meetings.unmet, r.meetings.done = false, e.Round
	case Testified:
		r.witnesses.testified(e.Testimony)
	case Vouched:
		r.restart.current = r.restart.current || !r.restart.unplaced()
	case Submitted:
		r.submit(e.Entry, r.now.Before(r.status.WritableUntil))
	case Insisted:
		r.submit(e.Entry, r.core.Voting())
	case Synced:
		r.disk.synced(e.Sync)
	case CheckpointDue:
		r.disk.checkpointDue = r.disk.checkpointDue || !r.disk.checkpointing && (!e.Repeated || !r.catchingUp.hurrying())
	case Checkpointed:
		r.disk.checkpointed()
	case finished:
		e(r)
	}
}

// finished is the event that a job returns: what to do with its result.
type finished func(*Replica)

func (finished) event() {}

// Flush works out what follows from the events so far, and from the time.
func (r *Replica) Flush(now time.Time) Effects {
	r.tick(now)
	if !r.out.Wake.After(now) {
		r.out.Wake = time.Time{} // This is the call that the events asked for.
	}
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
	r.followTerm()
	r.monitor.review()
	if r.drain() {
		r.wakeAt(now) // The lanes have moved.
	}
	r.followSpine()
	r.persist()
	r.display.show()
	r.display.showLife()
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
	r.restart.probe()
	r.forks.show()
	r.recoveryOrder.showOutlived()
	r.recoveryOrder.showDecision()
	r.witnesses.showLater()
	r.display.announceStored()
	r.storeWitnessed()
	r.core.Retry(r.peers.lags)
	r.lanes.Retry(r.awake, r.peers.lags)
	r.catchingUp.follower.SetLags(r.peers.lags, r.limits.Pulse)
	r.home.Sweep(r.awake)
	r.chain.checker.Declines = r.awake < r.order.declineUntil
	r.monitor.repeat, r.chain.sweep = true, true
	r.status.Peers = r.peers.describe()
}

// drain carries out what the core asks for, and reports whether there is a new certificate.
func (r *Replica) drain() bool {
	out := r.core.Take()
	r.disk.store(out.Store...)
	for _, m := range out.Send {
		r.send(m.To, m.Body)
	}
	for _, m := range out.Promises {
		r.disk.promise(m)
	}
	r.charges.lies(&out)
	if len(out.Final) > 0 {
		r.finalize(out.Final)
	}
	r.followTerm()
	return r.followCertificates()
}

// advanceRestart lets the controller vote as soon as it may.
func (r *Replica) advanceRestart() {
	s := &r.restart
	if s.probing() && s.quorumAnswered() && len(s.answered) >= s.answersNeeded() {
		until := s.quorate + 2*r.limits.Pulse
		if s.open = len(s.remembering) < r.roster().N()-1 && r.awake < until; s.open {
			r.wakeWhen(until)
		}
	}
	if !r.member() || r.halted() || r.witnesses.departed() || !r.core.Base().Checked() || r.disk.unsaved && s.mustRejoin() == "" {
		r.core.Suspend()
		return
	}
	named := s.named()
	if s.lost == "" && !s.holds(named) {
		s.lose("its disk is of an incarnation that the cluster does not name")
	}
	if s.mustRejoin() != "" {
		s.askToRejoin(named)
	}
	if s.mustRejoin() == "" && !s.open && !s.belowShown() && !r.core.Voting() && !r.meetings.awaited() && !r.recoveryOrder.canvassing() && !r.recoveryOrder.undecided() {
		s.settleHere()
		r.peers.freshness.Forget()
		r.core.Enfranchise(s.incarnation)
		if !s.current { // A sync sets the watermark. Votes wait for it, even those that are only sent again.
			s.current, r.disk.dirty, r.disk.sync = true, true, true
		}
		r.heartbeat = r.now
	}
	s.followLock(named)
}

// LimitRules makes a new replica act as a release that knows no later rules, so that a simulator can mix releases.
func (r *Replica) LimitRules(latest evidence.Rules) { r.chain.checker.Rules = latest }

// followSpine compares the certificates that the controller has come by itself.
func (r *Replica) followSpine() {
	for _, commit := range r.out.Commits {
		r.forks.compare(r.forks.ofKnownEpoch(commit.Head.Certificate))
		r.recoveryOrder.noteBeginning(commit.Head.Header)
	}
	if target, mark := r.core.Target(); mark != r.forks.compared {
		r.forks.compared = mark
		r.forks.compare(r.forks.ofKnownEpoch(target))
	}
}
