package mesh

import (
	"encoding/binary"

	"github.com/cairn-sdn/cairn/internal/net/express"
	"github.com/cairn-sdn/cairn/internal/net/transport"
)

// Once datagrams have come from a peer, each message on the Normal connection follows a frame that gives its position.
// That begins with placeMark, as no message does.
const (
	placeMark = 1
	placeSize = transport.FrameHeaderSize + 1 + 8
)

// place is where a frame belongs among a link's datagrams. It is zero for one that has no position.
type place struct {
	link     *express.Link
	position uint64
}

func appendPlace(b []byte, position uint64) []byte {
	return transport.AppendFrame(b, binary.BigEndian.AppendUint64([]byte{placeMark}, position))
}

// placeIn returns the place that a frame gives for the next, if it gives one.
func placeIn(frame []byte, link *express.Link) place {
	if link == nil || len(frame) != placeSize-transport.FrameHeaderSize || frame[0] != placeMark {
		return place{}
	}
	return place{link, binary.BigEndian.Uint64(frame[1:])}
}
