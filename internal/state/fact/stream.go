package fact

import (
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// Limits on what one switch, or its stolen key, may add to the view. An
// observation past them is superseded, so that the stream still moves.
const (
	// MaxPorts does not apply to ports in the planned wiring.
	MaxPorts = 4096
	// MaxFlowBytes is room for about a million usual flows.
	MaxFlowBytes = 32 << 20
)

// Stream is how far a switch's reports have committed. It is zero before the first boot.
type Stream struct {
	// Generation is that of the key that signed the current boot. It is 0 until the switch's first report,
	// whereas a recovery moves the position of every switch.
	Generation uint32
	evidence.Position
	// Nonce is from the current boot's report.
	Nonce [evidence.NonceSize]byte
	// Hash is the evidence.Chain of the current boot's reports.
	Hash ident.Hash
	// Time is that of the block with the newest report, in microseconds since 1970.
	Time int64
	// Flows counts the switch's flows, and FlowBytes the room that they take in the view.
	Flows, FlowBytes int64
	// Contested says that the switch's present key has two holders, so that either may have reported all this.
	Contested bool
	// Surveyed says that the switch has compared its flows with the view's since the newest recovery.
	Surveyed bool
	// Inherited says that a contested key was replaced, and that the switch has not been surveyed under a later one.
	Inherited bool
}

// The marks in a stream's last byte, which is left out if there are none.
const contestedMark, surveyedMark, inheritedMark = 1, 2, 4

// Restored reports whether the view's flows of the switch may be as old as the backup that a recovery started from,
// or be those of the other holder of a former key.
func (s *Stream) Restored() bool {
	return s.Inherited || s.Boot >= evidence.BootsPerEpoch && !s.Surveyed
}

// FlowsFull reports whether the view would pass over a further flow.
func (s *Stream) FlowsFull() bool { return s.FlowBytes >= MaxFlowBytes }

// Append appends the stream's record.
func (s *Stream) Append(dst []byte) []byte {
	dst = appendNumbers(dst, s.Boot, s.Seq, uint64(s.Generation), uint64(s.Time), uint64(s.Flows), uint64(s.FlowBytes))
	var marks byte
	if s.Contested {
		marks |= contestedMark
	}
	if s.Surveyed {
		marks |= surveyedMark
	}
	if s.Inherited {
		marks |= inheritedMark
	}
	if dst = append(append(dst, s.Nonce[:]...), s.Hash[:]...); marks != 0 {
		dst = append(dst, marks)
	}
	return dst
}

// DecodeStream reads a stream's record.
func DecodeStream(value []byte) (s Stream, err error) {
	d := decoder{rest: value}
	s.Boot, s.Seq, s.Generation = d.number(), d.number(), uint32(d.number())
	s.Time, s.Flows, s.FlowBytes = int64(d.number()), int64(d.number()), int64(d.number())
	copy(s.Nonce[:], d.take(evidence.NonceSize))
	copy(s.Hash[:], d.take(uint64(len(s.Hash))))
	if len(d.rest) == 1 && d.rest[0] > 0 && d.rest[0] <= contestedMark|surveyedMark|inheritedMark {
		marks := d.take(1)[0]
		s.Contested, s.Surveyed, s.Inherited = marks&contestedMark != 0, marks&surveyedMark != 0, marks&inheritedMark != 0
	}
	return s, d.end()
}

// Stream reads a switch's stream.
func (r *Reader) Stream(sw ident.Switch) Stream {
	s, _ := record(r, AppendStreamKey(make([]byte, 0, switchKeySize), sw), DecodeStream)
	return s
}

// StreamOf asks for a switch's stream.
func StreamOf(sw ident.Switch) Query[Stream] { return func(r *Reader) Stream { return r.Stream(sw) } }

// VerifyStream checks the proof in a receipt.
func VerifyStream(root ident.Hash, sw ident.Switch, proof []byte) (Stream, error) {
	return Verify(root, proof, StreamOf(sw))
}
