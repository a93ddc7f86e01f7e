package mesh

import (
	"context"
	"encoding/binary"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// ailment is what becomes of a connection, as seen by its caller.
type ailment int32

const (
	sound ailment = iota
	mute
	slowOut
	slowIn
)

// A slow connection carries so many bytes at a time, which is never silence.
const trickle, trickleEvery = 100, 50 * time.Millisecond

type ailing struct {
	net.Conn
	ailment atomic.Int32
	// backlog is what has been written and is yet to trickle out.
	backlog chan []byte
}

func (a *ailing) Write(b []byte) (int, error) {
	switch ailment(a.ailment.Load()) {
	case mute:
	case slowOut:
		a.backlog <- slices.Clone(b)
	default:
		return a.Conn.Write(b)
	}
	return len(b), nil
}

func (a *ailing) drip(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case b := <-a.backlog:
			for part := range slices.Chunk(b, trickle) {
				time.Sleep(trickleEvery)
				_, _ = a.Conn.Write(part)
			}
		}
	}
}

func (a *ailing) Read(b []byte) (int, error) {
	if ailment(a.ailment.Load()) == slowIn {
		time.Sleep(trickleEvery)
		b = b[:min(len(b), trickle)]
	}
	return a.Conn.Read(b)
}

// Behind what is sent here, the last message would take minutes on a slow connection, and for ever on a mute one.
func TestAConnectionThatFailsInOneDirectionIsReplaced(t *testing.T) {
	for name, ill := range map[string]ailment{"mute": mute, "slow from the caller": slowOut, "slow to the caller": slowIn} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			roster, nodes, _ := start(t, 2)
			config := nodes[0].config
			nodes[0].Close()
			conns := make(chan *ailing, 1000)
			config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
				conn, err := nodes[0].host.Dial(ctx, address)
				if err != nil {
					return nil, err
				}
				a := &ailing{Conn: conn, backlog: make(chan []byte, 1<<16)}
				go a.drip(t.Context())
				conns <- a
				return a, nil
			}
			nodes[0].Mesh = New(config, &cert.Roster{Members: roster.Members[:2]})
			t.Cleanup(nodes[0].Close)
			deliver(t, nodes, 1, 2)
			for range len(conns) {
				(<-conns).ailment.Store(int32(ill))
			}
			from, to := ident.Member(1), ident.Member(2)
			if ill == slowIn {
				from, to = to, from
			}
			for range 1000 {
				nodes[from-1].send(to, Normal, &pb.PeerMessage{Kind: &pb.PeerMessage_Block{Block: &pb.Block{Header: make([]byte, 300)}}})
				time.Sleep(time.Millisecond)
			}
			heard := false
			until(t, func() bool {
				nodes[from-1].send(to, Normal, ping(2))
				nodes[to-1].Drain(func(_ ident.Member, m *pb.PeerMessage) { heard = heard || m.GetPing().GetNonce() == 2 })
				return heard
			})
		})
	}
}

func TestDelayIgnoresTheClocksOffsetAndDrift(t *testing.T) {
	var d delay
	now, sent := time.Unix(1e9, 0), 77*time.Hour
	pass := func(beats int, gap time.Duration) time.Duration {
		for range beats {
			now, sent = now.Add(gap), sent+heartbeatEvery
			d.beat(now, sent)
		}
		return d.at(now)
	}
	if late := pass(100000, heartbeatEvery*1001/1000); late != 0 {
		t.Errorf("a slow clock makes it %v late", late)
	}
	if late := pass(4, 2*heartbeatEvery); late <= delayLimit {
		t.Errorf("at half speed it is only %v late", late)
	}
	if late := pass(4, 0); late != 0 || d.at(now.Add(time.Second)) <= delayLimit {
		t.Errorf("it is %v late once it has caught up, and %v with no heartbeat", late, d.at(now.Add(time.Second)))
	}
}

func TestPaddingStopsWhereItFillsTheLink(t *testing.T) {
	const roundTrip = 25 * time.Millisecond
	for bitsPerMicrosecond, want := range map[int]int{10: 128 << 10, 150: lastPadding} {
		e, sent, last := &ear{roundTrip: roundTrip}, time.Duration(0), 0
		for padding := 0; e.hasRoomFor(padding); padding, sent = max(2*padding, firstPadding), sent+heartbeatEvery {
			late := time.Duration(min(padding, 1))*roundTrip + time.Duration(8*padding/bitsPerMicrosecond)*time.Microsecond
			e.hear(origin.Add(sent+late), append(binary.BigEndian.AppendUint64([]byte{0}, uint64(sent)), make([]byte, padding)...), Bulk)
			last = padding
		}
		if last != want {
			t.Errorf("at %d Mbit/s the padding ends at %d bytes", bitsPerMicrosecond, last)
		}
	}
}

// An outbox outlives its connections, so one may bring the padding that was meant for those before it.
func TestPaddingThatIsLeftOverIsNoOffence(t *testing.T) {
	nodes := steady(t, 2)
	for range 3 {
		nodes[0].withID(2).out[Bulk].push(queued{at: ageless, frame: transport.AppendFrame(nil, make([]byte, heartbeatSize+lastPadding))})
	}
	nodes[0].Send(time.Now().Add(time.Hour), []ident.Member{2}, Bulk, ping(1))
	nodes[0].Flush()
	until(t, func() bool { return nodes[1].Waiting() || len(nodes[1].offences) > 0 })
	if len(nodes[1].offences) > 0 {
		t.Error(<-nodes[1].offences)
	}
}

func TestAMembersConnectionsArePaddedOneAtATime(t *testing.T) {
	var takes time.Duration
	for size := firstPadding; size <= lastPadding; size *= 2 {
		takes += heartbeatEvery
	}
	for self := range ident.Member(9) {
		for a := range ident.Member(9) {
			for b := range a {
				if apart := (paddingTurn(self+1, a+1) - paddingTurn(b+1, self+1)).Abs(); apart < takes {
					t.Fatalf("those of member %d to %d and %d begin %v apart", self+1, a+1, b+1, apart)
				}
			}
		}
	}
}
