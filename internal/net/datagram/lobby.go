package datagram

import (
	"math/bits"
	"net/netip"
	"runtime"
	"sync"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/process/cores"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// maxHellos bounds those that wait. It is about all that a controller gets when the largest network starts at once.
const maxHellos, lineCount = 1 << 16, 16 + 1

// lobby has the hellos wait for a third of the cores, so that no crowd holds up a report.
//
// They are unverified, so a flood must only delay itself. The more that wait from a hello's host, or in its switch's name, the
// later is the line that it joins. The first line is served first, and the last is dropped from. Within a line the newest
// goes first, since a switch that calls alone need not wait for a crowd.
type lobby struct {
	running sync.WaitGroup

	mu      sync.Mutex
	workers int
	*crowd  // It is nil while nobody waits.
}

type crowd struct {
	lines   [lineCount][]caller
	waiting map[caller]*call
	hosts   tally[netip.Prefix]
	holders tally[transport.Key]
}

type tally[K comparable] map[K]uint

func (t tally[K]) remove(k K) {
	if t[k]--; t[k] == 0 {
		delete(t, k)
	}
}

// caller is the same for all copies of a hello from one address.
type caller struct {
	address [addressSize]byte
	signed  ident.Hash
}

type call struct {
	hello
	from transport.Ends
}

// host returns all the addresses that the sender can be taken to own.
func (c *call) host() netip.Prefix {
	ip := c.from.Remote.Addr().Unmap()
	prefix, _ := ip.Prefix(min(ip.BitLen(), 64)) // Only a wrong length is an error.
	return prefix
}

func (s *Server) await(conn transport.UDPConn, c *call) {
	l, who := &s.lobby, caller{addressBytes(c.from.Remote), ident.Sum(c.hello[:helloStamp])}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.crowd == nil {
		l.crowd = &crowd{waiting: map[caller]*call{}, hosts: tally[netip.Prefix]{}, holders: tally[transport.Key]{}}
	}
	if l.add(who, c); l.workers < max(cores.Count()/3, 1) {
		l.workers++
		l.running.Go(func() {
			for c := l.next(); c != nil; c = l.next() {
				s.welcome(conn, c)
				runtime.Gosched()
			}
		})
	}
}

func (w *crowd) add(who caller, c *call) {
	if w.waiting[who] != nil {
		return
	}
	for i := lineCount - 1; len(w.waiting) == maxHellos; i-- {
		if line := w.lines[i]; len(line) > 0 {
			w.lines[i] = line[1:]
			w.remove(line[0])
		}
	}
	// Anybody can use a switch's name, so that counts for less: the switch itself still goes before one host's flood.
	i := max(bits.Len(w.hosts[c.host()]), bits.Len(w.holders[c.holder()])/2)
	w.lines[i], w.waiting[who] = append(w.lines[i], who), c
	w.hosts[c.host()]++
	w.holders[c.holder()]++
}

func (w *crowd) remove(who caller) *call {
	c := w.waiting[who]
	delete(w.waiting, who)
	w.hosts.remove(c.host())
	w.holders.remove(c.holder())
	return c
}

func (l *lobby) next() *call {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i := 0; l.crowd != nil && i < lineCount; i++ {
		if line := l.lines[i]; len(line) > 0 {
			l.lines[i] = line[:len(line)-1]
			return l.remove(line[len(line)-1])
		}
	}
	l.workers, l.crowd = l.workers-1, nil
	return nil
}
