package pipeline

import (
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// A filter and an appliance get a packet with its [Ticket], and it goes on only if it comes back with it. In a filter the ticket is
// the packet's mark, and on the way to an appliance a VLAN tag outside any others.
// An IP packet's Ethernet header is Cairn's own. There the ticket is also the destination address, and the packet must still be
// bound for the service's prefix, so one slip of the filter's cannot give it to another tenant.
var (
	// ZoneBits is where a filter finds the zone for its ct actions: NXM_NX_PKT_MARK[0..15].
	ZoneBits      = openflow.MarkBits.Low(16)
	stepInMark    = openflow.MarkBits.Run(16, stepBits)
	markedEntropy = openflow.MarkBits.Run(16+stepBits, entropyBits)
)

// ownVendor is the first half of the source address of the frames that Cairn makes for IP packets.
const ownVendor = 0x02ca12

// SourceAtFilter returns the source address with which a port's IP packets reach the ingress filter. That has one port for them
// all, and knows theirs by this. It depends on the name alone, which is empty for the hand-over.
func SourceAtFilter(port string) [6]byte {
	sum := sha256.Sum256([]byte(port))
	return [6]byte(append([]byte{0x02}, sum[:5]...))
}

// setOwnSource gives them that address.
var setOwnSource = openflow.SetField(openflow.Exactly(openflow.EthSrc, [3]uint16{ownVendor >> 8, ownVendor & 0xff << 8}))

// stop is a place to which a rule sends its packets, to have them back.
type stop struct {
	// there takes a packet to it, back knows the packet again, and then takes off the ticket.
	there actions
	back  match
	then  actions
}

// forIP adds what an IP packet bears and must show.
func (s stop) forIP(t Ticket, p segment.Payload, in *segment.Inspection) stop {
	if !p.Prefix.IsValid() {
		return s
	}
	address := openflow.Exactly(openflow.EthDst, [3]uint16{0x06ca, t.Zone, t.Step})
	packet := openflow.BoundFor(p.Prefix)
	if in.Translated {
		packet = packet[:1]
	}
	return stop{slices.Insert(s.there, 0, openflow.SetField(address)), slices.Concat(s.back, match{address}, packet), s.then}
}

func (f Filter) stop(t Ticket, p segment.Payload) (stop, error) {
	if f.Shut {
		return stop{}, errors.New("the filter has a group, a learn, or a ct outside the tenants' zones")
	}
	var fragments uint64
	if f.Fragments {
		fragments = 1
	}
	mark, checked := ZoneBits.Into(uint64(t.Zone))|stepInMark.Into(uint64(t.Step)), ZoneBits.Mask()|stepInMark.Mask()
	var more actions
	then := actions{openflow.MarkBits.Load(0)}
	if !p.Prefix.IsValid() {
		mark, checked = t.lineMark(), checked&^keptSource.Mask()
		if t.atScreen() {
			more = actions{waiting.Load(1), changedSource.MoveTo(keptSource), changedSource.Load(notAPorts)}
			then = slices.Insert(then, 0, keptSource.MoveTo(changedSource))
		}
	}
	return stop{
		there: slices.Concat(actions{openflow.MarkBits.Load(mark)}, more, actions{
			entropy.MoveTo(markedEntropy), openflow.EthTypeBits.MoveTo(ethType), takesFragments.Load(fragments), outPort.Load(uint64(f.Port)), Inspect.next(),
		}),
		back: match{from(f.Port), openflow.Masked(openflow.Mark, 4, mark, checked)},
		then: then,
	}, nil
}
