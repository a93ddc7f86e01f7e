package gateway

import (
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// maxCertificateWeight is far more than the largest roster's certificate takes, once decoded.
const maxCertificateWeight = 64 << 10

var certificate = new(pb.Certificate).ProtoReflect().Descriptor()

// witness passes on the encoded certificate of a hello, if it has one.
func (g *Gateway) witness(raw []byte) error {
	if len(raw) == 0 || g.config.Witnessed == nil {
		return nil
	}
	if _, err := transport.Weigh(raw, certificate, maxCertificateWeight); err != nil {
		return err
	}
	newest := new(pb.Certificate)
	if err := newest.UnmarshalVT(raw); err != nil {
		return err
	}
	g.config.Witnessed(newest)
	return nil
}
