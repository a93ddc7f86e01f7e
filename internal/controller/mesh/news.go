package mesh

import (
	"context"
	"crypto/tls"
	"encoding/binary"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
)

// newsProtocol names a connection on which a member gives its epoch, and gets the changes since. It needs no
// listener of the caller's, and displaces none of the peers' connections.
const newsProtocol = "cairn-news"

// News returns a lineage with the changes that a peer proves to be in effect, if the peer answers in time.
func News(ctx context.Context, self *transport.Identity, dial transport.DialFunc, peer cert.Member, lineage *cert.Lineage) *cert.Lineage {
	ctx, cancel := context.WithTimeout(ctx, handshakeLimit)
	defer cancel()
	raw, err := dial(ctx, peer.PeerAddress)
	if err != nil {
		return lineage
	}
	defer closeWith(ctx, raw)()
	config := self.AmongPeers().Client(peer.Key.Public().Array())
	config.NextProtos = []string{newsProtocol}
	conn := tls.Client(raw, config)
	_ = binary.Write(conn, binary.BigEndian, lineage.Roster().Epoch) // A failure is met again in reading.
	return hear(conn, lineage)
}

// tellNews answers a member, or a former one. That is told of its removal, and of no more than it takes to prove that.
func (m *Mesh) tellNews(ctx context.Context, conn *tls.Conn, caller transport.Key) {
	defer closeWith(ctx, conn.NetConn())()
	if known, wasMember := m.config.Lineage().KnownTo(caller); wasMember {
		_ = m.introduce(conn, known) // The caller asks again if need be.
	} else {
		m.config.Offence(transport.Stranger(conn.RemoteAddr()), errStranger)
	}
}
