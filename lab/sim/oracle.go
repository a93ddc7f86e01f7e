package sim

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/delivery"
	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Oracle sees all that honest nodes do, and fails the world when that breaks a promise.
type Oracle struct {
	// voided is the epoch of an order that a scene has made void, or 0. Its members may halt.
	voided uint64
	// Top is the newest version that an honest node has committed.
	Top durable.Head
	// Blocks, Reports and Terms count the final blocks, their reports, and the terms that led to one.
	Blocks, Reports, Terms int
	// Rejoins counts the honest nodes that voted again as a new incarnation, and Unseen the rollbacks
	// that too few peers could see.
	Rejoins, Unseen int

	world   *World
	lineage *cert.Lineage
	final   map[place]ident.Hash
	// numbered gives the epoch that certified each version.
	numbered map[uint64]uint64
	// reached lists when each version was first committed, or had the votes with which liars could give a receipt for it.
	reached []milestone
	// evidence lists the reports that switches signed, and signed gives each the recovery that they then knew of.
	evidence []*evidence.Entry
	signed   map[ident.Hash]uint64
	// recovery is the epoch that the newest recovery began, and followed the newest that the switches know of.
	recovery, followed uint64
	streams            map[ident.Switch]evidence.Position
	// newest is the highest final block that checkEntries has seen.
	newest cert.Header
	// views holds the final views by root.
	views   map[ident.Hash]*view.View
	ballots ballots
	ledgers map[*Node]*ledger
	batches map[ident.Hash]*sentBatch
	// padded is set once a faulty node may have padded something. Looking for that is slow.
	padded bool
}

type place struct{ epoch, height uint64 }

type milestone struct {
	at      time.Duration
	version uint64
}

func newOracle(w *World) Oracle {
	head, lineage := durable.Founding(w.Cluster.Plan)
	return Oracle{
		Top: head, world: w, lineage: lineage, final: map[place]ident.Hash{}, numbered: map[uint64]uint64{}, signed: map[ident.Hash]uint64{},
		streams: map[ident.Switch]evidence.Position{}, views: map[ident.Hash]*view.View{}, ballots: newBallots(), ledgers: map[*Node]*ledger{},
		batches: map[ident.Hash]*sentBatch{},
	}
}

// Roster returns the newest roster that an honest node knows.
func (o *Oracle) Roster() *cert.Roster { return o.lineage.Roster() }

// Signed notes a report that its switches really signed.
func (o *Oracle) Signed(e *evidence.Entry) { o.signedAfter(e, o.followed) }

func (o *Oracle) signedAfter(e *evidence.Entry, recovery uint64) {
	o.signed[e.ID], o.evidence = recovery, append(o.evidence, e)
}

// accuses checks that an honest node holds nothing against an agent, unless a thief may have signed it.
func (o *Oracle) accuses(n *Node, offence delivery.Offence) {
	if w := o.world; w.config.Agents && !n.Faulty && !w.Switches[offence.Switch].robbed {
		w.Fail("%v blames switch %d: %v", n, offence.Switch, offence.Err)
	}
}

// recovered takes in a signed order, and the view that it goes on from.
func (o *Oracle) recovered(lineage *cert.Lineage, kept *view.View, acceptLoss bool) {
	for _, s := range o.world.Switches {
		if !acceptLoss && kept.Position(s.ID).Compare(s.Saved) < 0 {
			o.world.Fail("the recovery loses saved reports of switch %d", s.ID)
		}
	}
	o.lineage, o.recovery = lineage, lineage.Roster().Epoch
	o.reached = slices.DeleteFunc(o.reached, func(m milestone) bool { return acceptLoss && m.version > kept.Version() })
}

func (o *Oracle) honest(id ident.Member) bool {
	return !slices.ContainsFunc(o.world.Nodes, func(n *Node) bool { return n.Signer.ID == id && n.Faulty })
}

func (o *Oracle) observe(n *Node, effects *replica.Effects) {
	w := o.world
	o.stored(n, effects.Store)
	for _, c := range effects.Shown {
		n.Shown = c.Head
	}
	if n.Faulty {
		return
	}
	o.checkWatermark(n, effects.Watermark)
	// An order's epoch begins only with the leave of recovered.
	if lineage := effects.Status.Lineage; lineage.Roster().Epoch > o.Roster().Epoch && lineage.BeforeOrder() == nil {
		o.lineage = lineage
	}
	for _, offence := range effects.Offences {
		if !offence.Doubtful && o.honest(offence.Member) {
			w.Fail("%v blames honest c%d: %v", n, offence.Member, offence.Err)
		}
	}
	head := n.Head
	for _, c := range effects.Commits {
		o.commit(n, &c)
		head = c.Head
	}
	o.shows(n, effects)
	for _, e := range effects.Send {
		o.hear(n, e, &head.Header)
	}
	o.checkFreshness(n, &effects.Status)
	if last := len(effects.Saved) - 1; last >= 0 {
		o.checkBacked(n, "gives receipts", &effects.Saved[last].Head, effects.Status.Lineage)
	}
	for b := o.ledger(n).batch; effects.DroppedChange && b != nil; b = b.before {
		b.named = true // Its entries go again in new batches.
	}
	if o.padded {
		for _, r := range effects.Store {
			o.passesOn(n, r)
		}
		for _, e := range effects.Send {
			o.passesOn(n, e.Message)
		}
	}
	if effects.Checkpoint != nil {
		o.checkpointed(n, effects.Checkpoint)
	}
	if s := &effects.Status; s.Phase != replica.Voting && s.Why == "" {
		w.Fail("%v does not say why it is %s", n, s.Phase)
	}
}

func (o *Oracle) commit(n *Node, c *replica.Commit) {
	w, h := o.world, &c.Head.Header
	if c.Head.View.Root() != h.Root {
		w.Fail("%v's view at height %d is not the one that the header names", n, h.Height)
	}
	for _, b := range c.Blocks {
		header, _ := cert.ParseHeader(b.Header)
		o.agree(n, &header)
		if durable.Compare(&header, &o.newest) > 0 {
			if header.Version() > o.newest.Version()+1 {
				o.missBlocks()
			}
			o.newest = header
			o.checkNamed(b, &header)
			o.checkEntries(b, header.Epoch)
		}
	}
	o.agree(n, h)
	o.views[h.Root] = c.Head.View
	if c.Head.Certificate != nil && durable.Compare(h, &o.Top.Header) > 0 {
		o.advance(c.Head)
	}
}

// shows checks that a node with a sound disk never goes back behind what it has shown, and gives the scripted switches their receipts.
func (o *Oracle) shows(n *Node, effects *replica.Effects) {
	l := o.ledger(n)
	if len(effects.Shown) > 0 {
		// An epoch's closing blocks repeat its last version.
		if h := &n.Shown.Header; durable.Compare(h, &l.shown) < 0 && h.Version() < l.shown.Version() {
			o.world.Fail("%v shows version %d after %d", n, h.Version(), l.shown.Version())
		}
		l.shown = n.Shown.Header
	}
	if last := len(effects.Saved) - 1; last >= 0 {
		head := effects.Saved[last].Head
		for _, s := range o.world.Switches {
			if s.agent == nil && s.Pending() > 0 && (head.Header.Epoch >= o.recovery) == (o.followed == o.recovery) {
				s.receipt(n, head.View.Position(s.ID))
			}
		}
	}
}

// agree checks a final block against all other nodes' logs.
func (o *Oracle) agree(n *Node, h *cert.Header) {
	if h.Term == 0 {
		return
	}
	at, hash := place{h.Epoch, h.Height}, h.Hash()
	known, seen := o.final[at]
	parent, linked := o.final[place{h.Epoch, h.Height - 1}]
	if seen && known != hash || linked && parent != h.Parent {
		o.world.Fail("%v commits a rival block at height %d", n, h.Height)
	}
	if epoch, used := o.numbered[h.Version()]; used && epoch != h.Epoch {
		o.world.Fail("%v commits version %d, whose number epoch %d has used", n, h.Version(), epoch)
	}
	if !seen {
		o.final[at], o.numbered[h.Version()] = hash, h.Epoch
		o.Blocks++
	}
}

// checkEntries checks that each report of a new final block was signed by its switches, and is new.
func (o *Oracle) checkEntries(b *pb.Block, epoch uint64) {
	for _, raw := range b.Entries {
		e, err := evidence.Parse(raw)
		if err != nil {
			o.world.Fail("a malformed entry is final: %v", err)
			continue
		}
		switch knew, signed := o.signed[e.ID]; {
		case e.Contest != nil && !signed:
			o.world.Fail("a contest of switch %d is final that no holder of its key signed", e.Contest.Switch)
		case e.Report == nil:
		case !signed:
			o.world.Fail("a report of switch %d is final that its switches did not sign", e.Report.Switch)
		case epoch >= o.recovery && knew < o.recovery:
			o.world.Fail("a report of switch %d from before the recovery is final after it", e.Report.Switch)
		case e.Report.Compare(o.streams[e.Report.Switch]) <= 0:
			o.world.Fail("report %d of switch %d is final twice, or out of order", e.Report.Seq, e.Report.Switch)
		default:
			o.streams[e.Report.Switch] = e.Report.Position
			o.Reports++
		}
	}
}

func (o *Oracle) advance(head durable.Head) {
	w := o.world
	if _, err := o.lineage.VerifyCommit(head.Certificate); err != nil {
		w.Fail("version %d has a bad certificate: %v", head.View.Version(), err)
	}
	o.checkCertificate(head.Certificate, &head.Header)
	if head.Header.Term != o.Top.Header.Term || head.Header.Epoch != o.Top.Header.Epoch {
		o.Terms++
	}
	o.Top = head
	o.reach(head.View.Version())
	for _, m := range head.View.Plan().Roster().Members {
		if head.View.Standing(m.ID).Convicted && o.honest(m.ID) {
			w.Fail("honest c%d is convicted", m.ID)
		}
	}
	if o.followed < o.recovery && head.Header.Epoch >= o.recovery {
		o.followed = o.recovery
		for _, s := range w.Switches {
			s.forget()
		}
	}
	for _, s := range w.Switches {
		if s.generation > 0 && s.receiptIsIn(&head.Header) && head.View.Position(s.ID).Compare(s.Saved) < 0 {
			w.Fail("version %d has lost saved reports of switch %d", head.View.Version(), s.ID)
		}
		s.follow(head.View)
	}
	for _, a := range w.Applications {
		a.follow(head.View)
	}
}

func (o *Oracle) reach(version uint64) {
	if last := len(o.reached) - 1; last < 0 || o.reached[last].version < version {
		o.reached = append(o.reached, milestone{o.world.now, version})
	}
}

// checkFreshness checks that a node which will pass for fresh until some time has all that was committed
// anywhere a promise before that time, and that one which lets a barrier pass has all from before the barrier.
func (o *Oracle) checkFreshness(n *Node, s *replica.Status) {
	if s.FreshUntil.After(n.clock()) {
		promise, _ := n.Shown.View.Plan().Promise()
		o.showsAllBefore(n, s.FreshUntil.Add(-promise), "passes for fresh")
		o.checkBacked(n, "passes for fresh", &n.Shown, s.Lineage)
	}
	if s.Confirmed.After(n.Status.Confirmed) {
		o.showsAllBefore(n, s.Confirmed, "lets a barrier pass")
	}
}

// showsAllBefore takes a time by the node's clock.
func (o *Oracle) showsAllBefore(n *Node, t time.Time, claim string) {
	horizon, shown := o.world.now+t.Sub(n.clock()), n.Shown.View.Version()
	for _, m := range slices.Backward(o.reached) {
		if m.version <= shown {
			return
		}
		if m.at < horizon {
			o.world.Fail("%v %s at version %d, though %d was committed at %v", n, claim, shown, m.version, m.at)
		}
	}
}
