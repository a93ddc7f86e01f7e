package ovs

import "github.com/cairn-sdn/cairn/agent/internal/frame"

// A circuit between two ports may pass less than they do, and then loses every full-size packet and no keep-alive. So the
// agents send each other probes that are padded to the lesser of the two ports' MTUs, as IS-IS pads its hellos. Every frame
// bears the number of the last probe, which makes a lost one plain with no clock. A probe goes last, since a
// bridge in the circuit may lose the rest of a batch with it.
const (
	// probeEvery is how many frames go to a probe, once the far end has had one.
	probeEvery = 5
	// narrowAfter is how many probes in a row must be lost.
	narrowAfter = 6
	// tightAfter is how many of oneLabelMTU must come, with none of linkMTU between them.
	tightAfter = 3
)

// width is what is known of the size of frames that a port's link carries. The zero value asks for no proof.
type width struct {
	// own and far are the MTUs of the two ports. Each is 0 if it is not known, or its agent only reports.
	own, far uint16
	// owed says that the far end lacks proof. Widest is the size of the last probe since the link was found narrow.
	owed       bool
	widest     uint16
	sent, lost int
	// short counts the probes of oneLabelMTU since then, or since the last full one.
	short int
	// probe and farProbe are the numbers of the two ends' last probes.
	probe, farProbe uint8
}

func (w width) mtu() uint16 { return min(w.own, w.far) }

func (w width) proved() bool { return w.widest > 0 && w.widest >= w.mtu() }

// tight reports whether the link has room for a service's label, and not for a bypass's too.
func (w width) tight() bool { return w.mtu() == linkMTU && w.short >= tightAfter }

// passes reports whether a gate may open, or stay open. One that an earlier run left is given time for its proof.
func (w width) passes(open bool) bool {
	return w.mtu() == 0 || w.proved() || w.tight() || open && w.lost < narrowAfter
}

// send returns the frames that carry a payload.
func (w *width) send(payload []byte) []frame.Frame {
	f := frame.Frame{MTU: w.own, Probe: w.probe, Payload: payload}
	if !w.proved() {
		f.Flags |= frame.LacksProof
	}
	if w.sent++; w.mtu() == 0 || !w.owed && w.sent%probeEvery != 0 {
		return []frame.Frame{f}
	}
	size := w.mtu()
	if w.probe++; w.owed && size == linkMTU && w.probe%2 == 0 {
		size = oneLabelMTU
	}
	return []frame.Frame{f, {MTU: w.own, Flags: f.Flags | frame.IsProbe, Probe: w.probe, PadTo: size}}
}

// receive takes a frame, and reports whether it has just shown the link to be narrow.
func (w *width) receive(f frame.Frame) (narrow bool) {
	w.far, w.owed = f.MTU, f.Flags&frame.LacksProof != 0
	switch {
	case f.Flags&frame.IsProbe != 0 && f.PadTo == oneLabelMTU && w.mtu() == linkMTU:
		if !w.proved() {
			w.short, w.lost = w.short+1, 0
		}
	case f.Flags&frame.IsProbe != 0:
		w.widest, w.short, w.lost = f.PadTo, 0, 0
	case f.Probe != w.farProbe && w.lost < narrowAfter:
		w.lost++ // An outage counts as one.
		if narrow = w.lost == narrowAfter; narrow {
			w.widest, w.short = 0, 0
		}
	}
	w.farProbe = f.Probe
	return narrow
}
