package mesh

import (
	"errors"
	"fmt"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// MaxMessageSize bounds an encoded message: a full block or catch-up reply, with room to spare.
const MaxMessageSize = 5 << 20

// maxWeight bounds the memory that a message takes once it is decoded.
const maxWeight = 3 * MaxMessageSize

// ErrMalformed reports bytes that are not an acceptable message.
var ErrMalformed = errors.New("malformed message")

var peerMessage = new(pb.PeerMessage).ProtoReflect().Descriptor()

func decode(frame []byte) (*pb.PeerMessage, error) {
	message := new(pb.PeerMessage)
	if err := message.UnmarshalVT(frame); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return message, nil
}

func weigh(frame []byte) (int, error) {
	weight, err := transport.Weigh(frame, peerMessage, maxWeight)
	if err != nil {
		return 0, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return weight, nil
}
