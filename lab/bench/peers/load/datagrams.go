package load

import (
	"bytes"
	"context"
	"fmt"
	"net/netip"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/datagram"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/drill/wan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// greetAgain is the wait for the answer to a hello.
const greetAgain = 250 * time.Millisecond

// openSocket returns the socket that all of the fleet's switches send their datagrams by.
func (f *Fleet) openSocket() (*datagram.Socket, error) {
	access := &wan.Access{Controllers: func() []cert.Member { return f.lineage.Roster().Members }, RoundTrips: f.sites.RoundTrips, Site: f.site}
	conn, err := access.Open(f.ctx, len(f.tape.switches))
	if err != nil {
		return nil, err
	}
	socket := datagram.NewSocket(conn)
	f.busy.Go(func() { f.stop(socket.Run()) })
	return socket, nil
}

// sealed is one switch's way to one home by datagrams.
type sealed struct {
	// fleet keeps its session, which a datagram that is under way can outlive.
	fleet    Fleet
	home     *cert.Member
	link     *datagram.Link
	distance chan time.Duration
}

// greet tries until the node answers.
func (f *Fleet) greet(socket *datagram.Socket, sw ident.Switch, home *cert.Member) (line, error) {
	address, err := netip.ParseAddrPort(home.SwitchAddress)
	if err != nil {
		return line{}, err
	}
	ctx, cancel := context.WithTimeout(f.ctx, patience)
	defer cancel()
	s := &sealed{fleet: *f, home: home, distance: make(chan time.Duration, 1)}
	s.link = socket.Link(f.lineage.Cluster(), f.tape.keys[sw], home.Key, s)
	for {
		s.link.Greet(address)
		select {
		case distance := <-s.distance:
			return line{s.send, distance}, nil
		case <-ctx.Done():
			return line{}, fmt.Errorf("greeting %s: %w", home.Name, context.Cause(ctx))
		case <-time.After(greetAgain):
		}
	}
}

func (s *sealed) send(m *pb.SwitchMessage) {
	raw, _ := m.MarshalVT() // It never fails.
	s.link.Send(raw)
}

// Welcomed implements datagram.Receiver.
func (s *sealed) Welcomed(_ *datagram.Link, roundTrip time.Duration) { s.distance <- roundTrip }

// Message implements datagram.Receiver.
func (s *sealed) Message(raw []byte) {
	if err := s.fleet.hear(bytes.Clone(raw), s.home.ID); err != nil {
		s.fleet.stop(fmt.Errorf("reading from %s: %w", s.home.Name, err))
	}
}

// Refused implements datagram.Receiver.
func (s *sealed) Refused() { s.fleet.stop(fmt.Errorf("%s has refused its own cookie", s.home.Name)) }
