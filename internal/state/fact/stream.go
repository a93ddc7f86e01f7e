package fact

import (
	"encoding/binary"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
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
	// Inherited says that a key was replaced, and that the switch has not been surveyed under a later one.
	Inherited bool
	// Lapsed is the seq of the current boot's newest report with a link-up that was not stored, or 0.
	// So a receipt shows that the link-ups of later reports were.
	Lapsed uint64
	// Padded is set by the first report under evidence.Rules2. From then on the record holds Lapsed, and is alone in its page.
	Padded bool
}

// The flags in a stream's record, whose byte is left out if there are none.
const contestedFlag, surveyedFlag, inheritedFlag, paddedFlag = 1, 2, 4, 8

// StreamSize is the most that a stream takes, which is a page of the tree. A switch with fewer bytes of flows has its stream filled up with zeros, which a
// receipt leaves out. Otherwise the stream would share a page with ports or other switches, and its receipt would have to carry them.
const StreamSize = 512

// Restored reports whether the view's flows of the switch may be as old as the backup that a recovery started from,
// or be those of the other holder of a former key.
func (s *Stream) Restored() bool {
	return s.Inherited || s.Boot >= evidence.BootsPerEpoch && !s.Surveyed
}

// FlowsFull reports whether the view would pass over a further flow.
func (s *Stream) FlowsFull() bool { return s.FlowBytes >= MaxFlowBytes }

// Append appends the stream's record.
func (s *Stream) Append(dst []byte) []byte {
	start := len(dst)
	dst = appendNumbers(dst, s.Boot, s.Seq, uint64(s.Generation), uint64(s.Time), uint64(s.Flows), uint64(s.FlowBytes))
	var flags byte
	if s.Contested {
		flags |= contestedFlag
	}
	if s.Surveyed {
		flags |= surveyedFlag
	}
	if s.Inherited {
		flags |= inheritedFlag
	}
	if s.Padded {
		flags |= paddedFlag
	}
	if dst = append(append(dst, s.Nonce[:]...), s.Hash[:]...); flags != 0 {
		dst = append(dst, flags)
	}
	if s.Padded {
		dst = appendNumbers(dst, s.Lapsed)
		dst = append(dst, make([]byte, s.padding(len(dst)-start))...)
	}
	return dst
}

// padding returns the number of zeros that follow a record of that size.
func (s *Stream) padding(size int) uint64 {
	return StreamSize - min(uint64(s.FlowBytes)+uint64(size), StreamSize)
}

// DecodeStream reads a stream's record.
func DecodeStream(value []byte) (s Stream, err error) {
	d := decoder{rest: value}
	s.Boot, s.Seq, s.Generation = d.number(), d.number(), uint32(d.number())
	s.Time, s.Flows, s.FlowBytes = int64(d.number()), int64(d.number()), int64(d.number())
	copy(s.Nonce[:], d.take(evidence.NonceSize))
	copy(s.Hash[:], d.take(uint64(len(s.Hash))))
	if len(d.rest) > 0 && d.rest[0] > 0 && d.rest[0] <= contestedFlag|surveyedFlag|inheritedFlag|paddedFlag {
		flags := d.take(1)[0]
		s.Contested, s.Surveyed, s.Inherited = flags&contestedFlag != 0, flags&surveyedFlag != 0, flags&inheritedFlag != 0
		if s.Padded = flags&paddedFlag != 0; s.Padded {
			s.Lapsed = d.number()
			d.take(s.padding(len(value) - len(d.rest)))
		}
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

// UnpackStreamProof turns the packed proof of a stream's key into the proof for VerifyStream. It gives the root that this leads
// to, and the stream that it shows under that root.
func UnpackStreamProof(sw ident.Switch, packed []byte) (proof []byte, root ident.Hash, s Stream, err error) {
	const room = binary.MaxVarintLen32 // For the proof's length, which is known last.
	proof, root, value, err := merkle.UnpackProof(make([]byte, room), AppendStreamKey(make([]byte, 0, switchKeySize), sw), packed)
	if err != nil {
		return nil, root, s, err
	}
	if value != nil {
		s, err = DecodeStream(value)
	}
	length := binary.AppendUvarint(make([]byte, 0, room), uint64(len(proof)-room))
	proof = proof[room-len(length):]
	copy(proof, length)
	return proof, root, s, err
}

// VerifyStream checks the proof in a receipt.
func VerifyStream(root ident.Hash, sw ident.Switch, proof []byte) (Stream, error) {
	return Verify(root, proof, StreamOf(sw))
}
