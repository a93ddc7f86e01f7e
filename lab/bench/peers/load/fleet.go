// Package load is the one load generator and latency clock for every system. A Fleet stands for
// some switches of one site. It sends signed reports on a schedule that nothing delays, and times
// each from when it was due until an answer for it has been checked.
package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cairn-sdn/cairn/internal/net/datagram"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/setup/install"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/lab/bench/peers/front"
	"github.com/cairn-sdn/cairn/lab/bench/peers/stage"
	"github.com/cairn-sdn/cairn/lab/drill/wan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// patience bounds the wait for a cluster to start, or to answer its backlog.
const patience = time.Minute

// Style is how a system's switches talk to it.
type Style struct {
	// Checker makes the check of one cluster's answers.
	Checker func(*cert.Lineage) Checker
	// Wait is how long a report is left to one home, before it goes to all. That home is the nearest, until another answers first.
	Wait time.Duration
	// Standbys sends it to all at once instead, as the agent does, and names that home as its carrier. After Wait, the next is.
	Standbys bool
	// Shared has all of a fleet's switches share one connection to each node.
	Shared bool
	// Datagrams has them send sealed datagrams instead, as the agent does.
	Datagrams bool
}

// Fleet is some of one site's switches.
type Fleet struct {
	tape    *tape
	lineage *cert.Lineage
	sites   wan.Map
	site    string
	*session
}

// session is a Fleet's dealings with one cluster.
type session struct {
	style Style
	check Checker
	ctx   context.Context
	stop  context.CancelCauseFunc
	busy  sync.WaitGroup

	mu sync.Mutex
	// fates has one item for each report sent, in the tape's order. All before oldest are answered.
	fates           []fate
	oldest          int
	states          []state // by switch
	resent, refused int
	term            uint64
}

// state is one switch.
type state struct {
	homes []home
	// first is the place of the home that reports are left to.
	first int
	// waiting holds the places in the tape of its unanswered reports, oldest first. They are looked at
	// again at retry, and then sent afresh if shared, which says that every home has had them.
	waiting []int
	retry   time.Time
	shared  bool
}

// home is a switch's connection. Next is the first place in the tape that it has not been sent.
type home struct {
	id ident.Member
	line
	next int
}

func (s *state) place(id ident.Member) int {
	return slices.IndexFunc(s.homes, func(h home) bool { return h.id == id })
}

// order lists the homes from the first.
func (s *state) order() []uint32 {
	order := make([]uint32, len(s.homes))
	for i := range order {
		order[i] = uint32(s.homes[(s.first+i)%len(order)].id)
	}
	return order
}

// line is a connection, and the round trip that it has shown.
type line struct {
	send     func(*pb.SwitchMessage)
	distance time.Duration
}

// NewFleet reads the switches' keys, and takes its share of the switches.
func NewFleet(s stage.Stage) (*Fleet, error) {
	p, err := s.Plan()
	if err != nil {
		return nil, err
	}
	secrets := make([]keys.Private[keys.Switch], p.NumSwitches())
	var own []ident.Switch
	for i := range secrets {
		if secrets[i], err = config.ReadKey[keys.Switch](install.SwitchKeyPath(s.Dir, p.Switch(ident.Switch(i)).Name)); err != nil {
			return nil, err
		}
		if i%stage.Fleets == s.Fleet {
			own = append(own, ident.Switch(i))
		}
	}
	return &Fleet{tape: newTape(p, secrets, own), lineage: cert.NewLineage(p.Roster()), sites: s.Sites(p.Roster()), site: wan.Sites[s.Fleet%len(wan.Sites)]}, nil
}

// Connect connects every switch to its homes in a new cluster, and waits until all have booted.
func (f *Fleet) Connect(ctx context.Context, style Style) error {
	f.Disconnect()
	n := len(f.tape.keys)
	s := &session{style: style, check: style.Checker(f.lineage), states: make([]state, n)}
	s.ctx, s.stop = context.WithCancelCause(ctx)
	f.session = s
	f.tape.extend(len(f.tape.switches))

	var socket *datagram.Socket
	if style.Datagrams {
		var err error
		if socket, err = f.openSocket(); err != nil {
			return err
		}
	}
	var dials errgroup.Group
	dials.SetLimit(128)
	shared := map[ident.Member]func() (line, error){}
	for _, sw := range f.tape.switches {
		id := sync.OnceValue(func() *transport.Identity { return transport.NewIdentity(f.tape.keys[sw]) })
		state := &s.states[sw]
		for _, member := range reporter.Homes(f.lineage.Roster(), f.tape.keys[sw].Public(), nil) {
			if style.Datagrams {
				shared[member.ID] = func() (line, error) { return f.greet(socket, sw, member) }
			} else if !style.Shared || shared[member.ID] == nil {
				shared[member.ID] = sync.OnceValues(func() (line, error) { return f.dial(id(), member) })
			}
			open := shared[member.ID]
			dials.Go(func() error {
				l, err := open()
				if err != nil {
					s.stop(err)
					return err
				}
				s.mu.Lock()
				defer s.mu.Unlock()
				state.homes = append(state.homes, home{id: member.ID, line: l})
				slices.SortFunc(state.homes, func(a, b home) int { return cmp.Compare(a.distance, b.distance) })
				return nil
			})
		}
	}
	if dials.Wait() != nil {
		return context.Cause(s.ctx)
	}
	s.busy.Go(f.resend)
	const bootsPerSecond = 12_000 / time.Duration(stage.Fleets)
	boots := len(f.tape.switches)
	_, err := f.Play(Storm{Start: time.Now(), Reports: boots, Length: time.Duration(boots) * time.Second / bootsPerSecond})
	return err
}

// dial tries until the node listens.
func (f *Fleet) dial(id *transport.Identity, home *cert.Member) (line, error) {
	ctx, cancel := context.WithTimeout(f.ctx, patience)
	defer cancel()
	for ; ; time.Sleep(50 * time.Millisecond) {
		conn, err := id.Dial(ctx, f.sites.Dialer(f.site), home.SwitchAddress, transport.Key(home.Key.Public().Bytes()))
		if err == nil {
			return line{f.open(conn, conn.NetConn(), home), transport.RoundTrip(conn.NetConn())}, nil
		}
		if ctx.Err() != nil {
			return line{}, fmt.Errorf("connecting to %s: %w", home.Name, err)
		}
	}
}

func (f *Fleet) open(conn, raw net.Conn, home *cert.Member) func(*pb.SwitchMessage) {
	context.AfterFunc(f.ctx, func() { _ = raw.Close() })
	pipe := front.NewPipe(conn)
	f.busy.Go(func() { f.stop(fmt.Errorf("reading from %s: %w", home.Name, f.listen(conn, home.ID))) })
	return func(m *pb.SwitchMessage) { pipe.Send(m) }
}

// Disconnect closes the connections, if there are any.
func (f *Fleet) Disconnect() {
	if f.session != nil {
		f.stop(errors.New("disconnected"))
		f.busy.Wait()
		f.session = nil
	}
}

// Prepare signs enough reports for a storm of that many.
func (f *Fleet) Prepare(reports int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.tape.extend(len(f.fates) + reports)
	f.fates = slices.Grow(f.fates, reports)
}

// Term returns the highest term that an answer has named, or 1.
func (f *Fleet) Term() uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return max(f.term, 1)
}
