package replica

import (
	"math/rand/v2"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/consensus"
	"github.com/cairn-sdn/cairn/internal/replica/derive"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/replica/home"
	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// shared is what every part of a replica may use: who it is, how far the log has come, the time, and the effects so far.
type shared struct {
	self   cert.Signer
	random *rand.ChaCha8
	limits lanes.Limits

	lineage *cert.Lineage
	// head is the newest final version. It is of an older epoch while the anchor is being fetched.
	head  durable.Head
	core  *consensus.Core[applied]
	lanes *lanes.Term[*derive.Parcel]
	home  *home.Home
	halt  halt

	// now is the driver's time, and awake the reading of the clock that deadlines are kept by.
	now    time.Time
	wallAt func(time.Time) time.Time
	awake  time.Duration

	status Status
	out    Effects
}

// prove sends a proof to the log. The home refuses it if it shows no lie, or the liar is convicted already.
func (s *shared) prove(proof *evidence.Entry) {
	_ = s.home.Submit(s.awake, proof)
	s.wakeAt(s.now)
}

// timeOfDay returns what the machine's clock shows.
func (s *shared) timeOfDay() time.Time {
	if s.wallAt != nil {
		return s.wallAt(s.now)
	}
	return s.now
}

func (s *shared) stamp() *pb.Stamp {
	return &pb.Stamp{Incarnation: s.head.View.Standing(s.self.ID).Incarnation}
}

func (s *shared) convicted(member ident.Member) bool { return s.head.View.Standing(member).Convicted }

// arrived dates a peer's batch.
func (s *shared) arrived(p *derive.Parcel) *derive.Parcel {
	p.Epoch = s.roster().Epoch
	return p
}

// doubt records what may be a lie. There is no fine: its sender may just be late, and nothing tells which.
func (s *shared) doubt(member ident.Member, err error) {
	s.out.Offences = append(s.out.Offences, Offence{Member: member, Err: err, Doubtful: true})
}

// start has work done on another goroutine, which must leave the replica alone.
func (s *shared) start(priority Priority, work func() finished) {
	s.out.Jobs = append(s.out.Jobs, Job{Priority: priority, Run: func() Event { return work() }})
}

func (s *shared) roster() *cert.Roster { return s.lineage.Roster() }

// member goes by the key, since an order may give the controller's number in a rival history to another.
func (s *shared) member() bool { return s.roster().WithKey(s.self.Key.Public().Array()) != nil }

func (s *shared) send(to []ident.Member, m *pb.PeerMessage) {
	s.out.Send = append(s.out.Send, Envelope{To: to, Message: m})
}

func (s *shared) sendTo(to ident.Member, m *pb.PeerMessage) { s.send([]ident.Member{to}, m) }

func (s *shared) wakeAt(t time.Time) {
	if !t.IsZero() && (s.out.Wake.IsZero() || t.Before(s.out.Wake)) {
		s.out.Wake = t
	}
}

// wakeWhen is wakeAt for a reading of the awake clock.
func (s *shared) wakeWhen(awake time.Duration) {
	if awake != lanes.Never {
		s.wakeAt(s.now.Add(awake - s.awake))
	}
}

// unbegun reports whether the epoch is an order under which this controller knows of no certified block.
func (s *shared) unbegun() bool {
	target, _ := s.core.Target()
	return len(target.GetVotes()) == 0 && s.lineage.BeforeOrder() != nil
}
