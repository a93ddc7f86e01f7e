package mesh

import (
	"context"
	"crypto/tls"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// canvassProtocol names a connection on which a controller shows the recovery order that makes it a member, and is told what
// the other knows. To an old controller the caller is a stranger, whom only the operators' signatures vouch for.
const canvassProtocol = "cairn-canvass"

// Canvass asks a controller what it knows since the epoch that the lineage's newest order ends. It returns nil if no answer
// comes in time, and checks nothing in one that does.
func Canvass(ctx context.Context, self *transport.Identity, dial transport.DialFunc, peer cert.Member, lineage *cert.Lineage) *pb.Testimony {
	ctx, cancel := context.WithTimeout(ctx, handshakeLimit)
	defer cancel()
	raw, err := dial(ctx, peer.PeerAddress)
	if err != nil {
		return nil
	}
	defer closeWith(ctx, raw)()
	config := self.AmongPeers().Client(peer.Key.Public().Array())
	config.NextProtos = []string{canvassProtocol}
	conn, answer := tls.Client(raw, config), new(pb.Testimony)
	_, _ = conn.Write(transport.AppendMessage(nil, lineage.Since(lineage.Roster().Epoch - 1)[0])) // A failure is met again in reading.
	if readPart(conn, answer, cert.MaxChangeSize) != nil {
		return nil
	}
	return answer
}

// testify answers a caller whom a signed order names.
func (m *Mesh) testify(ctx context.Context, conn *tls.Conn, caller transport.Key) {
	defer closeWith(ctx, conn.NetConn())()
	order, known := new(pb.EpochChange), m.config.Lineage()
	if readPart(conn, order, cert.MaxChangeSize) != nil {
		return
	}
	ended, next := known.Ended(order)
	if ended == nil || next.WithKey(caller) == nil {
		m.config.Offence(transport.Stranger(conn.RemoteAddr()), errStranger)
		return
	}
	_, _ = conn.Write(transport.AppendMessage(nil, known.Testify(ended.Epoch, m.config.Newest(), cert.MaxChangeSize))) // The caller asks again.
}
