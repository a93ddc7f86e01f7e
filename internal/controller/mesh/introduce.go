package mesh

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A controller may sleep through the replacement of every peer that it knew. Their successors call it, and are
// strangers to it. So a stranger is told the controller's epoch in place of the greeting, and may answer with its newest
// certificate and the changes since then. The connection serves nothing else, and the caller calls again.

// whoAreYou stands where the greeting would. The callee's epoch follows it.
const whoAreYou = 1

var (
	errStranger = errors.New("the key is not that of a controller in the newest roster")
	errUnknown  = errors.New("it does not know this controller as a member")
)

// hearStranger passes on the epoch changes that a caller proves to be in effect. A caller that proves none has
// offended. It costs a check of a change and of a certificate, which is about what its handshake cost.
func (m *Mesh) hearStranger(ctx context.Context, conn *tls.Conn) {
	defer closeWith(ctx, conn.NetConn())()
	known := m.config.Lineage()
	_, _ = conn.Write(binary.BigEndian.AppendUint64([]byte{whoAreYou}, known.Roster().Epoch)) // A failure is met again in reading.
	switch proven, offered := hear(conn, known); {
	case offered == known:
		m.config.Offence(transport.Stranger(conn.RemoteAddr()), errStranger)
	case proven.Roster() == known.Roster():
		m.config.Offence(transport.Stranger(conn.RemoteAddr()), cert.ErrNotBegun)
	default:
		for _, change := range proven.Since(known.Roster().Epoch) {
			m.config.Introduced(change)
		}
	}
}

// hear reads an introduction. It returns the lineage with all its sound changes, and with those of them that are in effect.
func hear(r io.Reader, known *cert.Lineage) (proven, offered *cert.Lineage) {
	offered, newest := known, new(pb.Certificate)
	for err := readPart(r, newest); err == nil; {
		change := new(pb.EpochChange)
		if err = readPart(r, change); err == nil {
			var next *cert.Lineage
			next, err = offered.Follow(change)
			offered = cmp.Or(next, offered)
		}
	}
	return offered.InEffect(known.Roster().Epoch, newest), offered
}

// part is a certificate or a change.
type part interface {
	proto.Message
	UnmarshalVT([]byte) error
}

func readPart(r io.Reader, into part) error {
	frame, err := transport.ReadFrame(r, cert.MaxChangeSize)
	if err != nil {
		return err
	}
	if _, err := transport.Weigh(frame, into.ProtoReflect().Descriptor(), 4*cert.MaxChangeSize); err != nil {
		return err
	}
	return into.UnmarshalVT(frame)
}

// introduce answers a peer that takes this controller for a stranger, and returns why the call has failed.
func (m *Mesh) introduce(conn *tls.Conn, lineage *cert.Lineage) error {
	var epoch uint64
	if err := binary.Read(conn, binary.BigEndian, &epoch); err != nil {
		return err
	}
	newest := new(pb.Certificate)
	if m.config.Newest != nil && !lineage.Begun(epoch, nil) {
		newest = cmp.Or(m.config.Newest(), newest)
	}
	frames := transport.AppendMessage(nil, newest)
	for _, change := range lineage.Since(epoch) {
		frames = transport.AppendMessage(frames, change)
	}
	if _, err := conn.Write(frames); err != nil {
		return err
	}
	return fmt.Errorf("%w of epoch %d", errUnknown, epoch)
}
