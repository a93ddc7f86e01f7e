package reporter

import (
	"encoding/binary"
	"fmt"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A port has one partner, though a LAN may bring it the keep-alives of several agents. Each says which link its sender's plan has
// there. That proves nothing, and only decides who is heard.

// wireTag names a planned link, and is the same at both ends.
type wireTag uint64

const (
	// planUnread is also what an agent of the sixth release says.
	planUnread wireTag = iota
	unplanned
)

func (w *wiringWatch) wireTag(p *port) wireTag {
	wire, planned := w.wires[p.name]
	switch {
	case w.wires == nil:
		return planUnread
	case !planned:
		return unplanned
	}
	if far := (farEnd{wire.Peer, wire.PeerPort}); far != p.pulse.tagged {
		p.pulse.tagged, p.pulse.tag = far, max(far.hash()+farEnd{w.stream.id, p.name}.hash(), unplanned+1)
	}
	return p.pulse.tag
}

func (e farEnd) hash() wireTag {
	sum := ident.Sum(fmt.Append(nil, uint32(e.sw), " ", e.port))
	return wireTag(binary.BigEndian.Uint64(sum[:]))
}

// standing is how likely an agent is to be a port's planned neighbour.
type standing uint8

const (
	stranger standing = iota
	possible
	expected
)

func (own wireTag) standingOf(other wireTag) standing {
	switch {
	case own == unplanned, other == planUnread, own == planUnread && other != unplanned:
		return possible
	case own == other:
		return expected
	}
	return stranger
}

// interrupts reports whether a keep-alive is a third agent's. A stranger waits for as long as a likelier partner's link
// holds or its gate is open, and an equal while the partner is on time. The partner's numbers go on under a new nonce.
func (ka *keepAlives) interrupts(p *port, alive *pb.LinkKeepAlive) bool {
	k := &p.pulse
	if alive.Nonce == k.partner {
		return false
	}
	own := ka.wiring.wireTag(p)
	switch sender, partner := own.standingOf(wireTag(alive.Wire)), own.standingOf(k.partnersTag); {
	case sender > partner:
		return false
	case sender == stranger && partner > stranger:
		return k.health == working || p.gate.open()
	}
	return ka.now.Before(k.engagedUntil) && (alive.Heard != k.nonce || alive.Seq-k.newest > maxAnswers)
}

// overhears reports whether a keep-alive answers another agent that this port has just heard.
func (k *pulse) overhears(alive *pb.LinkKeepAlive) bool {
	return k.heard != 0 && alive.Heard == k.heard
}
