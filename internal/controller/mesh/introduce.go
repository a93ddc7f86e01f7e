package mesh

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A controller may sleep through the replacement of every peer that it knew. Their successors call it, and are
// strangers to it. So a stranger is told the controller's epoch in place of the greeting, and may answer with the
// changes since then, which prove themselves. The connection serves nothing else, and the caller calls again.

// whoAreYou stands where the greeting would. The callee's epoch follows it.
const whoAreYou = 1

var (
	errStranger = errors.New("the key is not that of a controller in the newest roster")
	errUnknown  = errors.New("it does not know this controller as a member")
)

// hearStranger passes on the epoch changes that a caller proves. A caller that proves none has offended. It
// costs one check of a certificate, which is about what its handshake cost.
func (m *Mesh) hearStranger(ctx context.Context, conn *tls.Conn) {
	defer closeWith(ctx, conn.NetConn())()
	known := m.config.Lineage()
	lineage := known
	_, err := conn.Write(binary.BigEndian.AppendUint64([]byte{whoAreYou}, known.Roster().Epoch))
	for err == nil {
		var next *cert.Lineage
		if next, err = follow(conn, lineage); err == nil {
			lineage = next
		}
	}
	if lineage == known {
		m.config.Offence(transport.Stranger(conn.RemoteAddr()), errStranger)
	}
	for _, change := range lineage.Since(known.Roster().Epoch) {
		m.config.Introduced(change)
	}
}

func follow(r io.Reader, lineage *cert.Lineage) (*cert.Lineage, error) {
	frame, err := transport.ReadFrame(r, cert.MaxChangeSize)
	if err != nil {
		return nil, err
	}
	change := new(pb.EpochChange)
	if _, err := transport.Weigh(frame, change.ProtoReflect().Descriptor(), 4*cert.MaxChangeSize); err != nil {
		return nil, err
	}
	if err := change.UnmarshalVT(frame); err != nil {
		return nil, err
	}
	return lineage.Follow(change)
}

// introduce answers a peer that takes this controller for a stranger, and returns why the call has failed.
func introduce(conn *tls.Conn, lineage *cert.Lineage) error {
	var epoch uint64
	if err := binary.Read(conn, binary.BigEndian, &epoch); err != nil {
		return err
	}
	var frames []byte
	for _, change := range lineage.Since(epoch) {
		frames = transport.AppendMessage(frames, change)
	}
	if _, err := conn.Write(frames); err != nil {
		return err
	}
	return fmt.Errorf("%w of epoch %d", errUnknown, epoch)
}
