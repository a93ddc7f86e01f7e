package replica

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/blocktime"
	"github.com/cairn-sdn/cairn/internal/replica/derive"
	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// order is what joins the lanes to the rest, within one epoch.
type order struct {
	// certified is the highest certificate that the lanes have been told of.
	certified cert.Mark
	// The head has been short of the height awaited since awaitedAt.
	awaited   uint64
	awaitedAt time.Duration
	// declineUntil is when the controller takes a move to later rules again. Peers that do not know those have not seen the move fail,
	// and go on putting its batch back. So for a while it makes the blocks that they make.
	declineUntil time.Duration
	// passed lists the controller's own final batches until the head has come that far.
	passed []lanes.Passed[*derive.Parcel]
}

// lags reports whether the head has been short of a certified height for longer than a deadline.
func (o *order) lags(awake, deadline time.Duration) bool { return awake-o.awaitedAt > deadline }

// followTerm starts over if the core has entered a new term.
func (r *Replica) followTerm() {
	if r.core.Term() != r.lanes.Number() {
		r.beginTerm()
	}
}

func (r *Replica) beginTerm() {
	if _, target := r.core.Target(); r.lanes != nil && target.Term == r.lanes.Number() {
		r.followCertificates() // The last may have come with the term's end.
	}
	if r.monitor.givesUpChange() { // Any of the batches that would be put back may have it.
		r.lanes, r.order.passed, r.out.DroppedChange = nil, nil, true
		r.order.declineUntil, r.chain.checker.Declines = r.awake+4*r.limits.Promise, true
		r.home.DropChanges()
		r.home.Restart()
	}
	h := r.monitor.hearing()
	config := lanes.Config[*derive.Parcel]{
		Signer: r.self, Roster: r.roster(), Term: r.core.Term(), Limits: r.limits, Host: laneHost{r},
		Drained: r.drained(), Abstained: r.monitor.fallen, Silent: r.peers.that(func(p *peer) bool { return h.Silent(&p.Contact) }),
	}
	r.lanes = lanes.NewTerm(r.awake, config, r.lanes)
	r.order.certified = cert.Mark{}
	r.followCertificates()
	r.monitor.beginTerm()
	r.wakeAt(r.now)
}

// drained reports whether the lock is final. No later certificate that needs this controller's vote can then be on its way.
func (r *Replica) drained() bool {
	_, lock := r.core.Lock()
	_, target := r.core.Target()
	return lock == target
}

// followCertificates tells the lanes how far the log has come, and reports whether there is a new certificate.
func (r *Replica) followCertificates() bool {
	o, applied := &r.order, r.core.Base().Header.Height
	certificate, target := r.core.Target()
	r.lanes.Applied(applied)
	if applied >= o.awaited {
		o.awaited, o.awaitedAt = target.Height, r.awake
	}
	if target == o.certified {
		return false
	}
	o.certified = target
	header, _ := cert.ParseHeader(certificate.GetHeader()) // An anchor has no certificate, and no cut.
	if r.lanes.Certified(r.awake, target.Height, header.Opening); target.Term == r.core.Term() {
		r.monitor.judge.Certified(r.awake)
	}
	return true
}

// runLanes opens the term if this controller can, and carries out what the lanes ask for.
func (r *Replica) runLanes() {
	r.followTerm()
	if o, ok := r.core.Open(); ok {
		barren := r.core.Term() - 1 - r.order.certified.Term
		at := blocktime.Opening(r.chain.wall(), o.Header.Time, r.limits.Promise, barren > uint64(r.roster().F())) //nolint:gosec // F is not negative.
		r.lanes.Open(r.awake, lanes.Opening{Handovers: o.Handovers, Lock: o.Lock, Block: o.Header.Hash(), Height: o.Header.Height, Time: at})
	}
	if r.core.Barred() {
		r.lanes.Resign()
	}
	out := r.lanes.Flush(r.awake, slices.ContainsFunc(r.out.Send, func(e Envelope) bool { return len(e.To) > 1 }))
	for _, m := range out.Send {
		if m.Bulk {
			r.peers.sendBulk(m.To, m.Body)
		} else {
			r.send(m.To, m.Body)
		}
	}
	for _, p := range out.Acked {
		r.chain.checker.Add(p)
	}
	for _, c := range out.Admitted {
		r.monitor.dates.Observe(blocktime.Arrival{Awake: r.awake, Wall: r.chain.wall()}, c.Wire.Time)
	}
	if out.Rivals != nil {
		r.charges.rivals(out.Rivals[0], out.Rivals[1])
	}
	r.order.passed = append(r.order.passed, out.Passed...)
	r.wakeWhen(out.Wake)
}

// laneHost implements lanes.Host.
type laneHost struct{ *Replica }

func (h laneHost) Unpack(b *pb.Batch, length evidence.Work) *derive.Parcel {
	return h.arrived(derive.NewParcel(b, length))
}

func (h laneHost) Earned(p *derive.Parcel) evidence.Work { return p.Earned }

func (h laneHost) CheckOpening(c *lanes.Cut) (int64, error) {
	return h.core.CheckOpening(&pb.Opening{Handovers: c.Wire.Handovers, Lock: c.Wire.Lock}, c.Parent, c.Wire.Height-1)
}

func (h laneHost) Timely(parent, cut int64) bool {
	now := h.chain.wall()
	return blocktime.Admits(now, parent, cut) && !h.chain.clock.Early(now, parent, cut)
}

func (h laneHost) Date(parent int64) int64 { return blocktime.Next(h.chain.wall(), parent) }

func (h laneHost) Stamp() *pb.Stamp { return h.stamp() }

func (h laneHost) Convicted(m ident.Member) bool { return h.convicted(m) }

func (h laneHost) Behind() bool { return h.order.lags(h.awake, h.limits.Deadline) }

func (h laneHost) Quorate() bool {
	return h.monitor.quorumVotes(func(p *peer) bool { return h.awake-p.Replied <= h.limits.Promise })
}
