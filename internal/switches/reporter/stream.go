package reporter

import (
	"errors"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// lateAfter is when a report's receipt is late. Until it comes no more are signed, and changes merge.
	lateAfter = 100 * time.Millisecond
	// lateDowns is how many reports of link-downs a late switch may have under way, or one with no credit.
	lateDowns = 2
	// maxRiders is the most flow changes that go along with a link-down that overtakes.
	maxRiders = 16
	// A stream is stuck once stuckProofs certificates, each stuckGap after the last, have passed it
	// by, and it has stood for stuckAfter. An outage makes no certificates, so it never looks like this.
	stuckProofs, stuckGap, stuckAfter = 3, time.Second, 80 * time.Second
	// checkEvery is how often a stream that stands still asks for such a certificate.
	checkEvery = 16 * time.Second
	// rebootAfter is the first pause before answering a thief's boot with another. It doubles until the switch has a change to report, so
	// that two idle holders of a key do not replace each other's tables all day.
	rebootAfter, rebootLimit = 4 * time.Millisecond, time.Minute
)

var (
	errStuck     = errors.New("the stream is stuck while certificates advance")
	errRecovered = errors.New("the cluster has been recovered, so the switch is compared with the view again")
)

// stream is the switch's signed reports, and what is proved about them.
type stream struct {
	*shared

	// id and generation are set once enrolled.
	enrolled   bool
	id         ident.Switch
	generation uint32

	// booted says that the claim to a boot number is saved.
	booted bool
	claim  claim
	nonce  [evidence.NonceSize]byte
	// saved is the stream at the newest version seen.
	saved   fact.Stream
	newest  stamp
	header  cert.Header
	witness witness
	// window holds the signed reports without a receipt, oldest first.
	window []*report
	// unsaved is their size.
	unsaved int
	last    link

	bootAt, heartbeatAt, checkAt time.Time
	bootedAt, signedAt, movedAt  time.Time
	reboots                      int
	// passedBy counts the certificates since the stream last moved; passedAt is the last one's time.
	passedBy int
	passedAt int64
}

// stamp orders versions. A recovery may go back to an earlier version, but never to an earlier epoch.
type stamp struct{ epoch, version uint64 }

func (s stamp) before(o stamp) bool {
	return s.epoch < o.epoch || s.epoch == o.epoch && s.version < o.version
}

// link is a position in the stream, with the running hash there.
type link struct {
	at   evidence.Position
	hash ident.Hash
}

// report is a signed report, and what waits for its receipt.
type report struct {
	link
	entry    []byte
	signedAt time.Time
	// carrier is the last that it was sent to.
	carrier ident.Member
	// copies counts the times that it has gone by a stream as bulk, the last at copiedAt. The streams of holders are taken to have it.
	copies   int
	copiedAt time.Time
	holders  []ident.Member
	// timedFrom is when it was last sent, or zero if it may take as long as bulk does.
	timedFrom time.Time
	ports     []statement
	// flows counts its changes of flows, and depth those and the ones ahead of it when it was signed. load is the size of all those reports.
	flows, depth, load int
	// flowBytes is the most that it can add to the flows in the view.
	flowBytes int64
	tags      []Tag
	// quiet says that it only shows the switch to be alive.
	quiet bool
}

func (r *report) holdsChange() bool { return !r.quiet || len(r.tags) > 0 }

func (r *report) saysDown() bool {
	return slices.ContainsFunc(r.ports, func(s statement) bool { return !s.up })
}

func (s *stream) downsUnderWay() (n int) {
	for _, r := range s.window {
		if r.saysDown() {
			n++
		}
	}
	return n
}

func (m *Machine) tickStream() {
	s := &m.stream
	m.tickBoot()
	if m.due(s.checkAt) {
		s.checkAt = m.now.Add(checkEvery)
		m.uplink.askAll(&pb.RecordQuery{})
	}
}

func (s *stream) wake() time.Time {
	switch {
	case len(s.window) > 0:
		return earliest(s.checkAt, s.claim.gatherUntil)
	case s.booted && s.heartbeatAt.After(s.now):
		return s.heartbeatAt
	case !s.booted && s.bootAt.After(s.now):
		return s.bootAt
	}
	return time.Time{}
}

// late reports whether a receipt is overdue, as it is when the cluster has more work than it can do.
func (s *stream) late() bool {
	window := s.window
	return len(window) > 0 && s.now.Sub(window[0].signedAt) > lateAfter
}

// signReports signs the waiting changes, as far as the credit goes. What must wait
// goes on merging, so an overloaded cluster gets fewer and fuller reports. A switch that is late or has no credit still
// signs a link-down, unless two are under way: controllers let those overtake, so the next need not wait long.
// What has waited also goes along with the first retry, and with what is sent again after an outage, or two slow commits in a row would add up.
func (m *Machine) signReports(retry bool) {
	s := &m.stream
	late := m.stream.late() && m.courier.spell != returning && (!retry || m.courier.tries > 1 || s.downsUnderWay() >= lateDowns)
	for s.booted && len(s.window) < evidence.Window {
		room, full := m.room(), len(m.flows.queue) >= evidence.MaxObservations || m.backlog() >= evidence.MaxReportSize
		d := draft{bulk: room > MaxSmall && full}
		switch {
		case !late && m.courier.credit.bytes >= receipt.RestingCredit && len(m.ports.queue) > 0 && (room <= 0 || d.bulk):
			// Links neither wait for the credit that flows have used, nor go with a table by a stream.
			d.bulk = false
			if m.ports.draft(&d); len(d.observations) == 0 { // The queue had only ports with nothing left to say.
				continue
			}
		case !late && room > 0:
			m.ports.draft(&d)
			m.flows.draft(&d)
		case slices.ContainsFunc(m.ports.queue, (*port).waitsToSayDown) && s.downsUnderWay() < lateDowns:
			if m.ports.draft(&d); len(m.flows.queue) <= maxRiders {
				m.flows.draft(&d)
			}
		case room > 0 && full && m.flows.hasRoom(): // The report is full, and waiting would save none.
			m.ports.draft(&d)
			m.flows.draft(&d)
		}
		if len(d.observations) == 0 && (len(s.window) > 0 || !m.due(s.heartbeatAt)) {
			return
		}
		m.signDraft(&d)
	}
}

// backlog returns about how many bytes of changes wait to be signed. It takes the first few flows of a queue for all.
func (m *Machine) backlog() int {
	const portSize, sample, most = 160, 8, 1 << 30
	bytes := len(m.ports.queue) * portSize
	for _, queue := range [][]*flowChange{m.flows.express, m.flows.queue} {
		for _, c := range queue[:min(len(queue), sample)] {
			bytes += int(c.room()) * len(queue) / min(len(queue), sample)
		}
	}
	if m.flows.clear {
		bytes += flowFraming
	}
	return min(bytes, most)
}

func (m *Machine) signDraft(d *draft) {
	d.quiet = len(d.observations) == 0
	m.stream.last.at.Seq++
	r := d.report
	m.sign(&pb.Report{Observations: d.observations}, &r)
}

// sign completes a report for the position s.last.at, and adds it to the window.
func (m *Machine) sign(body *pb.Report, r *report) {
	s := &m.stream
	body.Switch, body.Generation, body.Boot, body.Seq = uint32(s.id), s.generation, s.last.at.Boot, s.last.at.Seq
	entry := evidence.SignReport(m.lineage.Cluster(), m.config.Key, body)
	s.last.hash = evidence.Chain(s.last.hash, ident.Sum(entry[len(entry)-body.SizeVT():]))
	r.link, r.entry, r.signedAt, s.unsaved = s.last, entry, m.now, s.unsaved+len(entry)
	r.depth, r.load = m.flows.unconfirmed, s.unsaved
	if s.window = append(s.window, r); len(s.window) == 1 {
		m.stream.startClocks()
	}
	heartbeat := fact.Heartbeat(s.id)
	s.signedAt, s.heartbeatAt = m.now, m.after(heartbeat/6).Add(heartbeat*3/4)
	m.observer.Signed(r.at, entry)
}

// startClocks starts the clocks of the oldest unconfirmed report.
func (s *stream) startClocks() {
	s.movedAt, s.passedBy, s.passedAt, s.checkAt = s.now, 0, 0, time.Time{}
	if len(s.window) > 0 {
		s.checkAt = s.after(checkEvery)
	}
}

// streamSeen takes in the stream as a version newer than any before shows it.
func (m *Machine) streamSeen(seen fact.Stream, proof Receipt, blockTime int64) {
	s := &m.stream
	before := s.saved
	s.saved = seen
	s.witness.see(proof, before, seen)
	i := slices.IndexFunc(s.window, func(r *report) bool { return r.link == link{seen.Position, seen.Hash} })
	switch {
	case i >= 0:
		m.observer.Saved(proof)
		if m.uplink.servedBy(proof.Home); m.stream.late() {
			m.ports.recheck()
		}
		m.survey.doubtFlows(before, s.window[:i+1])
		m.confirm(i + 1)
	case !s.booted:
		m.claimPassed(before)
	case seen.Position != before.Position || seen.Hash != before.Hash:
		why := s.witness.blame(seen)
		m.contest.raised = m.contest.raised || errors.Is(why, ErrStolenKey)
		m.reboot(why)
	case len(s.window) > 0 && (blockTime >= s.passedAt+stuckGap.Microseconds() || blockTime < s.passedAt):
		s.passedAt = blockTime
		if s.passedBy++; s.passedBy > stuckProofs && m.now.Sub(s.movedAt) > stuckAfter && !m.courier.strainedSince(m.now.Add(-stuckAfter)) {
			m.reboot(errStuck)
		}
	}
}

// confirm retires the oldest n reports of the window.
func (m *Machine) confirm(n int) {
	s := &m.stream
	m.flows.depth.saved(m.now.Sub(s.window[n-1].signedAt), s.window[n-1])
	for _, r := range s.window[:n] {
		m.survey.certifyFlows(r.tags)
		m.flows.unconfirmed -= r.flows
		s.unsaved -= len(r.entry)
		for _, said := range r.ports {
			m.ports.reported(said)
			m.ports.upReported(said, r.at.Seq)
		}
	}
	if s.window = slices.Delete(s.window, 0, n); len(s.window) == 0 && m.flows.idle() {
		m.flows.depth.carries = 0 // The next table may find another line.
	}
	m.stream.startClocks()
	m.outbox.sent = max(m.outbox.sent-n, 0)
	if !s.booted {
		m.claimSaved()
	}
}

// reboot gives up the current boot. The survey that follows the next one mends the record.
func (m *Machine) reboot(why error) {
	m.observer.Problem(0, why)
	s := &m.stream
	if m.now.Sub(s.bootedAt) > 2*rebootLimit {
		s.reboots = 0
	}
	s.booted, s.bootAt = false, m.after(doubled(rebootAfter, s.reboots, rebootLimit))
	s.reboots++
	m.dropWindow()
	m.links.reset()
	m.flows.forgetChanges()
}

// hurry ends the pause before a boot, since the driver has a change.
func (s *stream) hurry() { s.reboots, s.bootAt = 0, time.Time{} }

func (m *Machine) dropWindow() {
	s := &m.stream
	for _, r := range s.window {
		m.survey.tags = append(m.survey.tags, r.tags...)
	}
	s.window, m.flows.unconfirmed = nil, 0
	m.stream.startClocks()
	s.unsaved, m.outbox.sent = 0, 0
}

// draft is a report in the making.
type draft struct {
	report
	observations []*pb.Observation
	size, ups    int
	// bulk says that it is a boot's links or part of a table, and may be over MaxSmall.
	bulk bool
}

// add appends an observation, if the report has room for it.
func (d *draft) add(o *pb.Observation) bool {
	// The signature and the report's other fields take less than reserve, and an observation's tag
	// and length at most framing.
	const reserve, framing = 256, 4
	size, ups := d.size+o.SizeVT()+framing, d.ups
	limit := MaxSmall
	if d.bulk {
		limit = evidence.MaxReportSize
	}
	if o.GetLinkUp() != nil {
		ups++
	}
	if len(d.observations) == evidence.MaxObservations || ups > evidence.MaxLinkUps || size > limit-reserve && len(d.observations) > 0 {
		return false
	}
	d.observations, d.size, d.ups = append(d.observations, o), size, ups
	return true
}

// certify tells the observer that the newest known version shows these changes.
func (s *stream) certify(tags ...Tag) {
	for _, tag := range tags {
		s.observer.Certified(tag, s.newest.version)
	}
}

// end returns this end of a port's link, with its newest counter.
func (s *stream) end(p *port) fact.End {
	return fact.End{Switch: s.id, Name: p.name, Counter: fact.Counter{Generation: s.generation, Boot: s.last.at.Boot, N: p.n}}
}
