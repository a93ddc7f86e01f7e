package wire

import (
	"math"

	"github.com/cairn-sdn/cairn/agent/internal/frame"
	"github.com/cairn-sdn/cairn/internal/switches/pipeline"
)

// MaxProbe is the largest MTU that is tried: an OpenFlow message holds little more.
const MaxProbe = 65_000

// unsized stands for the MTU of a port that has none.
const unsized = math.MaxUint16

// PortMTU returns a port's MTU as frames bear it.
func PortMTU(mtu int, hasNone bool) uint16 {
	if hasNone {
		return unsized
	}
	return uint16(min(mtu, MaxProbe))
}

// A circuit between two ports may pass less than they do, and then loses every full-size packet and no keep-alive. So the
// agents send each other probes that are padded to the lesser of the two ports' MTUs, as IS-IS pads its hellos. Every frame
// bears the number of the last probe, which makes a lost one plain with no clock. A probe goes last, since a
// bridge in the circuit may lose the rest of a batch with it.
const (
	// probeEvery is how many frames go to a probe, once the far end has had one.
	probeEvery = 5
	// narrowAfter is how many probes in a row must be lost.
	narrowAfter = 6
)

// Width is what is known of the size of frames that a port's link carries. The zero value asks for no proof.
type Width struct {
	// Own and far are the MTUs of the two ports. Each is 0 if it is not known, or its agent only reports.
	Own, far uint16
	// owed says that the far end lacks proof. Widest is the size of the last probe since the link was found narrow.
	owed       bool
	widest     uint16
	sent, lost int
	// probe and farProbe are the numbers of the two ends' last probes.
	probe, farProbe uint8
}

// MTU returns the lesser of the two ports', or 0 if one is not known. Between two that have none, such as tunnels, it is what a link needs.
func (w Width) MTU() uint16 {
	if lesser := min(w.Own, w.far); lesser != unsized {
		return lesser
	}
	return pipeline.LinkMTU
}

func (w Width) proved() bool { return w.widest > 0 && w.widest >= w.MTU() }

// Passes reports whether a gate may open, or stay open. One that an earlier run left is given time for its proof.
func (w Width) Passes(open bool) bool {
	return w.MTU() == 0 || w.proved() || open && w.lost < narrowAfter
}

// Send returns the frames that carry a payload.
func (w *Width) Send(payload []byte) []frame.Frame {
	f := frame.Frame{MTU: w.Own, Probe: w.probe, Payload: payload}
	if !w.proved() {
		f.Flags |= frame.LacksProof
	}
	if w.sent++; w.MTU() == 0 || !w.owed && w.sent%probeEvery != 0 {
		return []frame.Frame{f}
	}
	w.probe++
	return []frame.Frame{f, {MTU: w.Own, Flags: f.Flags | frame.IsProbe, Probe: w.probe, PadTo: w.MTU()}}
}

// Receive takes a frame, and reports whether it has just shown the link to be narrow.
func (w *Width) Receive(f frame.Frame) (narrow bool) {
	w.far, w.owed = f.MTU, f.Flags&frame.LacksProof != 0
	switch {
	case f.Flags&frame.IsProbe != 0:
		w.widest, w.lost = f.PadTo, 0
	case f.Probe != w.farProbe && w.lost < narrowAfter:
		w.lost++ // An outage counts as one.
		if narrow = w.lost == narrowAfter; narrow {
			w.widest = 0
		}
	}
	w.farProbe = f.Probe
	return narrow
}
