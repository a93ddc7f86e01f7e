package gateway

import (
	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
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

// question asks a switch how it came by a roster that the epoch's recovery order knows nothing of. It writes before the
// session has a writer, since the switch will hang up at the first proof that it cannot check.
func (s *session) question(roster []byte) {
	lineage := s.gateway.config.Ring.Lineage()
	if before := lineage.BeforeOrder(); before != nil && len(roster) > 0 && !lineage.Knows(roster) {
		ask := &pb.HomeMessage{Kind: &pb.HomeMessage_TestifySince{TestifySince: before.Roster().Epoch}}
		_, _ = s.conn.Write(transport.AppendMessage(nil, ask)) // A failure is met again in reading.
	}
}

// testimony passes on a switch's answer, and returns what that may cost.
func (s *session) testimony(t *pb.Testimony) evidence.Work {
	if g := s.gateway; g.config.Testified != nil && g.config.Ring.Lineage().Suspects(t) {
		g.config.Testified(proto.CloneOf(t)) // It refers to the frame.
	}
	return workBurst / 2
}
