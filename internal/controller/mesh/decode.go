package mesh

import (
	"bufio"
	"errors"
	"fmt"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// MaxMessageSize bounds an encoded message: a full block or catch-up reply, with room to spare.
const MaxMessageSize = 5 << 20

// maxWeight bounds the memory that a message takes once it is decoded.
const maxWeight = 3 * MaxMessageSize

// maxShared bounds a frame that its message may refer to. A batch of typical reports is half as large.
const maxShared = 128 << 10

// ErrMalformed reports bytes that are not an acceptable message.
var ErrMalformed = errors.New("malformed message")

var peerMessage = new(pb.PeerMessage).ProtoReflect().Descriptor()

// readFrame returns a frame for decode. It is in memory of its own if its message may refer to it.
func readFrame(header *transport.FrameReader, from *bufio.Reader, channel Channel) ([]byte, error) {
	if channel == Bulk {
		return header.Read(from, MaxMessageSize)
	}
	return header.Borrow(from, MaxMessageSize)
}

// decode copies what it takes from a frame, since a small part that is kept would hold on to all of it. The exception is
// a long batch, which is kept whole.
func decode(frame []byte, channel Channel) (*pb.PeerMessage, error) {
	message := new(pb.PeerMessage)
	if channel == Bulk && len(frame) <= maxShared {
		if message.UnmarshalVTUnsafe(frame) == nil && entriesFill(message.GetLane().GetBatch().GetBatch(), frame) {
			return message, nil
		}
		message.Reset()
	}
	if err := message.UnmarshalVT(frame); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return message, nil
}

func entriesFill(b *pb.Batch, frame []byte) bool {
	size := 0
	for _, entry := range b.GetEntries() {
		size += len(entry)
	}
	return size >= len(frame)*3/4
}

func weigh(frame []byte) (int, error) {
	weight, err := transport.Weigh(frame, peerMessage, maxWeight)
	if err != nil {
		return 0, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return weight, nil
}
