package reporter

import (
	"cmp"
	"encoding/binary"
	"io"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A gate is open while the planned neighbour's sealed keep-alives, or its switch's echoes, are recent. Each keep-alive carries the token that
// its sender wants to see on services' frames. An end chooses a new token whenever its gate has shut, and
// tells it to nobody else. So a gate that outlasts its agent still admits only that neighbour.

// Token is a random unicast MAC address, which only the two ends of a link know.
type Token [6]byte

// NewToken draws one from a source that never fails.
func NewToken(entropy io.Reader) (t Token) {
	_, _ = entropy.Read(t[:])
	const multicast, local = 1, 2
	t[0] = t[0]&^multicast | local
	return t
}

// Gate is a port that takes services' frames from its neighbour.
type Gate struct {
	Port string
	// In is the source address of the frames to admit, and Out the one for those that are sent.
	In, Out Token
	// Neighbour says who knows the tokens. It is opaque to a driver.
	Neighbour string
}

// gate is a port's part in that. Its neighbour outlasts its tokens, so that it can open again with no quorum.
type gate struct {
	far farEnd
	key keys.Public[keys.Switch]
	// confirmed says that the plan has shown that key to be the far end's, while these tokens stood.
	confirmed bool
	in, out   Token
	// until is when the gate shuts, and zero while it is shut. Until echoedUntil it outlasts the keep-alives.
	until, echoedUntil time.Time
}

func (g *gate) open() bool { return !g.until.IsZero() }

func (g *gate) neighbour() string {
	return string(binary.BigEndian.AppendUint32(g.key.Bytes(), uint32(g.far.sw))) + g.far.port
}

// gates opens and shuts the ports' gates.
type gates struct {
	*shared
	peers  *peerSet
	wiring *wiringWatch
}

// restore takes up the gate that an earlier run left at a port. Its neighbour has as long to answer as for a restart.
func (gs *gates) restore(p *port) {
	i := slices.IndexFunc(gs.config.Gates, func(g Gate) bool { return g.Port == p.name })
	const keyEnd, switchEnd = 32, 36
	if i < 0 || len(gs.config.Gates[i].Neighbour) < switchEnd {
		return
	}
	left := gs.config.Gates[i]
	raw := []byte(left.Neighbour)
	if key, err := keys.NewPublic[keys.Switch](raw[:keyEnd]); err == nil {
		far := farEnd{ident.Switch(binary.BigEndian.Uint32(raw[keyEnd:])), string(raw[switchEnd:])}
		if p.gate = (gate{far: far, key: key}); left.In != (Token{}) {
			p.gate.in, p.gate.out, p.gate.until = left.In, left.Out, gs.now.Add(restartGrace)
		}
	}
}

// shut also gives up the tokens, since whoever is on the cable now may have seen one.
func (gs *gates) shut(p *port) {
	gs.wiring.review = gs.wiring.review || p.gate.open()
	p.gate = gate{far: p.gate.far, key: p.gate.key}
}

// vouch is the one rule for gates. It reports whether the port's greeter may bring services' frames, and if so sees that there is a token for it.
// That is the plan's unrevoked neighbour, if it fences as this switch does. While the plan cannot be read, it is the last such one.
func (gs *gates) vouch(p *port) bool {
	if !gs.replan(p) {
		return false
	}
	g := &p.gate
	standing := gs.wiring.neighbours[g.far.sw]
	greeter := p.pulse.greeter()
	if !gs.config.Fences || greeter == nil || greeter.port != g.far.port {
		return false
	}
	switch enrolled := gs.peers.keys[g.far.sw].verifier; {
	case standing.proved && enrolled != nil && greeter.key == enrolled.Public():
		g.key, g.confirmed = greeter.key, true
	// A neighbour whose key has been replaced keeps its gate until it restarts with the new one.
	case greeter.key != g.key, standing.proved && (!g.confirmed || !g.open()):
		return false
	}
	if greeter.fence != gs.fenceKind() {
		gs.shut(p)
		return false
	}
	if g.in == (Token{}) {
		g.in = NewToken(gs.entropy)
	}
	return true
}

// replan forgets a neighbour that the plan no longer has at a port, and reports whether the port may have any.
func (gs *gates) replan(p *port) bool {
	w := gs.wiring
	wire, planned := w.wires[p.name]
	far, allowed := farEnd{wire.Peer, wire.PeerPort}, planned && !w.neighbours[wire.Peer].revoked
	if w.wires == nil || allowed && p.gate.far == far {
		return true
	}
	gs.shut(p)
	if w.withheld && allowed { // The number that the driver has for the port would lead to another neighbour.
		return false
	}
	if p.gate = (gate{}); allowed {
		p.gate.far = far
	}
	return allowed
}

// remembers reports whether a gate that is shut may open for its last neighbour's key.
func (gs *gates) remembers(p *port) bool {
	if !gs.replan(p) || p.gate.key == (keys.Public[keys.Switch]{}) {
		return false
	}
	enrolled := gs.peers.keys[p.gate.far.sw].verifier
	return !gs.wiring.neighbours[p.gate.far.sw].proved || enrolled != nil && enrolled.Public() == p.gate.key
}

// tokenSeen opens the gate, or keeps it open, on a keep-alive that the neighbour has sealed. It reports whether the gate was shut.
func (gs *gates) tokenSeen(p *port, alive *pb.LinkKeepAlive, until time.Time) (opened bool) {
	if !gs.vouch(p) {
		return false
	}
	out, ok := p.pulse.channel.open(alive)
	if !ok {
		return false
	}
	g := &p.gate
	opened = !g.open()
	gs.wiring.review = gs.wiring.review || opened || out != g.out
	g.out, g.until = out, until
	return opened
}

// reviewGates acts on news of the plan, and tells the driver of the gates if they have changed.
func (ls *links) reviewGates() {
	if !ls.ports.listed {
		return
	}
	w, gates, shut := ls.wiring, []Gate{}, []Gate(nil)
	for _, p := range ls.ports.all {
		g := &p.gate
		if untold := g.in == (Token{}); (g.open() || ls.keepAlives.health(p) != broken) && ls.gates.vouch(p) && untold {
			ls.keepAlives.send(p, ls.keepAlives.holdTime())
		}
		if g.open() {
			gates = append(gates, Gate{p.name, g.in, g.out, g.neighbour()})
		} else if ls.config.Tokens && ls.gates.remembers(p) {
			shut = append(shut, Gate{Port: p.name, Neighbour: g.neighbour()})
		}
	}
	slices.SortFunc(gates, func(a, b Gate) int { return cmp.Compare(a.Port, b.Port) })
	all := append(slices.Clip(gates), shut...)
	if w.review = false; w.gates == nil || !slices.Equal(all, w.gates) {
		w.gates, ls.out.Gates, ls.out.ShutGates = all, gates, shut
	}
}
