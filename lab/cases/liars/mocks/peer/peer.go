// Package peer lets a mock speak as one controller of a trial cluster.
package peer

import (
	"crypto/rand"
	"log/slog"
	"net"
	"path/filepath"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/mesh"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Peer stands in for one controller of a trial cluster: it has that controller's key and connections, and no replica.
type Peer struct {
	cert.Signer
	Roster *cert.Roster
	Mesh   *mesh.Mesh
}

// New connects as the controller of that name in a trial folder, and signals arrived when there are messages.
func New(dir, name string, arrived chan struct{}) *Peer {
	conf := must.Get(config.LoadController(filepath.Join(dir, name, "cairn.toml")))
	roster := conf.Lineage.Roster()
	self := roster.Named(name)
	p := &Peer{Signer: cert.Signer{Cluster: roster.Cluster, ID: self.ID, Key: conf.Key}, Roster: roster}
	p.Mesh = mesh.New(mesh.Config{
		Self: self.ID, Identity: transport.NewIdentity(conf.Key), Dial: transport.TCP{}.Dial, Log: slog.New(slog.DiscardHandler),
		Offence: func(string, error) {}, Lineage: func() *cert.Lineage { return conf.Lineage }, Introduced: func(*pb.EpochChange) {},
		Arrived: func() {
			select {
			case arrived <- struct{}{}:
			default:
			}
		},
	}, roster)
	p.Mesh.Serve(must.Get(net.Listen("tcp", self.PeerAddress)))
	return p
}

// Send sends on the normal channel.
func (p *Peer) Send(m *pb.PeerMessage, to ...ident.Member) {
	p.Mesh.Send(time.Now(), to, mesh.Normal, m)
}

// SendBulk sends on the bulk channel.
func (p *Peer) SendBulk(m *pb.PeerMessage, to ...ident.Member) {
	p.Mesh.Send(time.Now(), to, mesh.Bulk, m)
}

// Random returns n random bytes.
func Random(n int) []byte {
	b := make([]byte, n)
	rand.Read(b)
	return b
}
