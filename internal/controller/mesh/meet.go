package mesh

import (
	"context"
	"crypto/tls"

	"golang.org/x/time/rate"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A meeting is how controllers of different epochs, or of rival histories, learn of each other; see pb.Meeting. It works
// the same whichever of the two can reach the other, needs no listener of the caller's, and displaces no peer's connection.

const (
	meetProtocol = "cairn-meet"
	// maxStanding bounds a meeting's first message, and maxAccount the other two.
	maxStanding = 2 * cert.MaxChangeSize
	maxAccount  = 2*maxStanding + cert.MaxNewsSize
	// meetingRate is how many meetings a second one key may ask for, since a testimony is costly to judge.
	meetingRate = 4
)

// Outcome is how a meeting went.
type Outcome struct {
	// Proven is the lineage with the changes that the other has proved to be in effect.
	Proven *cert.Lineage
	// Epoch is the one that the other said it was in, or 0.
	Epoch uint64
	// Heard is set if the other has heard this one out.
	Heard bool
}

// Meet calls a controller, and passes on what it tells.
func (m *Mesh) Meet(ctx context.Context, other cert.Member, known *cert.Lineage) Outcome {
	ctx, cancel := context.WithTimeout(ctx, handshakeLimit)
	defer cancel()
	dialling, dialled := context.WithTimeout(ctx, silenceLimit)
	raw, err := m.config.Dial(dialling, other.PeerAddress)
	dialled()
	if err != nil {
		return Outcome{Proven: known}
	}
	defer closeWith(ctx, raw)()
	key := other.Key.Public().Array()
	config := m.config.Identity.Client(key)
	config.NextProtos = []string{meetProtocol}
	conn, theirs := tls.Client(raw, config), new(pb.Meeting)
	_, _ = conn.Write(transport.AppendMessage(nil, known.Standing())) // A failure is met again in reading.
	if readPart(conn, theirs, maxAccount) != nil {
		return Outcome{Proven: known}
	}
	proven := m.takeNews(known, theirs.News)
	m.config.Testified(theirs.Testimony)
	_, _ = conn.Write(transport.AppendMessage(nil, m.account(known, known.Regard(key, theirs), key, theirs)))
	_, err = conn.Read(make([]byte, len(greeting)))
	return Outcome{Proven: proven, Epoch: theirs.Epoch, Heard: err == nil}
}

// receive is the callee's side of a meeting. A caller that is a stranger even after its news has offended.
func (m *Mesh) receive(ctx context.Context, conn *tls.Conn, caller transport.Key) {
	defer closeWith(ctx, conn.NetConn())()
	known, standing, theirs := m.config.Lineage(), new(pb.Meeting), new(pb.Meeting)
	if readPart(conn, standing, maxStanding) != nil {
		return
	}
	regard := known.Regard(caller, standing)
	_, _ = conn.Write(transport.AppendMessage(nil, m.account(known, regard, caller, standing))) // A failure is met again in reading.
	if readPart(conn, theirs, maxAccount) != nil {
		return
	}
	switch proven := m.takeNews(known, theirs.News); {
	case regard == cert.Stranger && proven == known:
		m.config.Offence(transport.Stranger(conn.RemoteAddr()), errStranger)
	case regard != cert.Stranger && m.turnOf(caller).Wait(ctx) == nil:
		m.config.Testified(theirs.Testimony)
		_, _ = conn.Write(greeting) // Without it the caller calls again.
	}
}

func (m *Mesh) turnOf(caller transport.Key) *rate.Limiter {
	limiter, _ := m.turns.LoadOrStore(caller, rate.NewLimiter(meetingRate, meetingRate))
	return limiter.(*rate.Limiter)
}

// account returns what the holder of a key is told, given where it stands.
func (m *Mesh) account(known *cert.Lineage, regard cert.Regard, key transport.Key, theirs *pb.Meeting) *pb.Meeting {
	if regard == cert.Stranger {
		return &pb.Meeting{Epoch: known.Roster().Epoch}
	}
	newest := m.config.Newest()
	visible, wasMember := known.KnownTo(key)
	if regard == cert.Fellow {
		visible = known
	}
	own := visible.Standing()
	if wasMember {
		own.News = visible.News(theirs.Epoch, newest)
	}
	if regard == cert.Fellow {
		own.Testimony = known.Testify(known.Shared(theirs), newest, cert.MaxChangeSize)
		own.Testimony.FirstLost = m.config.FirstLost()
	}
	return own
}

// takeNews passes on the changes that are proved to be in effect, and returns the lineage with them.
func (m *Mesh) takeNews(known *cert.Lineage, news []*pb.EpochChange) *cert.Lineage {
	proven, _ := known.Advance(0, news) // What comes before a flaw holds.
	for _, change := range proven.Since(known.Roster().Epoch) {
		m.config.Introduced(change)
	}
	return proven
}
