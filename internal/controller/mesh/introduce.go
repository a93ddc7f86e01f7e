package mesh

import (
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
// strangers to it. So a stranger is told the controller's epoch in place of the greeting, and may answer with
// the changes since then. The connection serves nothing else, and the caller calls again.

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
	var news pb.EpochNews
	if readPart(conn, &news, cert.MaxNewsSize) != nil || m.takeNews(known, news.Changes) == known {
		m.config.Offence(transport.Stranger(conn.RemoteAddr()), errStranger)
	}
}

// part is a message of an exchange that is no peer's connection.
type part interface {
	proto.Message
	UnmarshalVT([]byte) error
}

func readPart(r io.Reader, into part, limit int) error {
	frame, err := transport.ReadFrame(r, limit)
	if err != nil {
		return err
	}
	if _, err := transport.Weigh(frame, into.ProtoReflect().Descriptor(), 4*limit); err != nil {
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
	if _, err := conn.Write(transport.AppendMessage(nil, &pb.EpochNews{Changes: lineage.News(epoch, m.config.Newest())})); err != nil {
		return err
	}
	return fmt.Errorf("%w of epoch %d", errUnknown, epoch)
}
