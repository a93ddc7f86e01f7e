package mesh

import (
	"context"
	"encoding/binary"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestPaddingHoldsNoVoteUpOnANarrowLink(t *testing.T) {
	const roundTrip, bitsPerMicrosecond = 25 * time.Millisecond, 10
	e, sent, longest := &ear{roundTrip: roundTrip}, time.Duration(0), time.Duration(0)
	for padding := 0; e.hasRoomFor(padding); padding, sent = max(2*padding, firstPadding), sent+heartbeatEvery {
		longest = time.Duration(8*padding/bitsPerMicrosecond) * time.Microsecond
		late := time.Duration(min(padding, 1))*roundTrip + longest
		e.hear(origin.Add(sent+late), append(binary.BigEndian.AppendUint64([]byte{0}, uint64(sent)), make([]byte, padding)...), Bulk)
	}
	known.Bug(t, "padding-fills-narrow-links", "the time that one heartbeat holds the link, past the slack", longest-paddingSlack, 75*time.Millisecond)
}

// stalling is a connection that carries nothing from its caller while stalled is set.
type stalling struct {
	net.Conn
	stalled *atomic.Bool
}

func (s stalling) Write(b []byte) (int, error) {
	if s.stalled.Load() {
		return len(b), nil
	}
	return s.Conn.Write(b)
}

func TestAVoteGetsPastOneStalledConnection(t *testing.T) {
	stalled, started := new(atomic.Bool), 0
	_, nodes, _ := startWith(t, 2, func(dial transport.DialFunc) transport.DialFunc {
		if started++; started > 1 {
			return dial
		}
		return func(ctx context.Context, address string) (net.Conn, error) { // The first member dials only Normal.
			conn, err := dial(ctx, address)
			return stalling{conn, stalled}, err
		}
	})
	deliver(t, nodes, 1, 2)
	stalled.Store(true)
	held, overtaken := 1, false
	until(t, func() bool {
		nodes[0].send(2, Normal, &pb.PeerMessage{Kind: &pb.PeerMessage_Vote{Vote: &pb.Vote{Kind: cert.Commit}}})
		nodes[0].send(2, Bulk, ping(2))
		nodes[1].Drain(func(_ ident.Member, m *pb.PeerMessage) {
			if overtaken = overtaken || m.GetPing().GetNonce() == 2; m.GetVote() != nil {
				held = 0
			}
		})
		return overtaken
	})
	known.Bug(t, "tcp-stall-holds-commits", "votes that wait though the other connection works", held, 1)
}
