package rescue

import (
	"errors"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// maxManifest bounds the memory for all of a survivor's evidence but its view. That is mostly its unfinished blocks, of 1 MiB at most.
const maxManifest = 256 << 20

var errUnsignedView = errors.New("no quorum has signed its view")

// vetting is a snapshot.Guard for a survivor's evidence. A view is decoded, and a block replayed, only if a quorum has signed it.
type vetting struct{ trusted *cert.Lineage }

func (vetting) MaxManifest() int64 { return maxManifest }

func (vetting) Encoded(manifest []byte) error {
	_, err := transport.Weigh(manifest, new(pb.SnapshotManifest).ProtoReflect().Descriptor(), maxManifest)
	return err
}

func (v vetting) Manifest(m *pb.SnapshotManifest, l *cert.Lineage, head cert.Header) error {
	if l.Cluster() != v.trusted.Cluster() || l.Founders() != v.trusted.Founders() {
		return errors.New("it is of another cluster")
	}
	for _, r := range m.Records {
		for _, c := range []*pb.Certificate{r.GetLock(), r.GetCommit()} {
			if _, err := verified(l, c); c != nil && err != nil {
				return err
			}
		}
	}
	if m.Certificate == nil && (head.Height == 0 || l.IsAnchor(head)) {
		return nil
	}
	if h, err := verified(l, m.Certificate); err != nil || h != head {
		return errUnsignedView
	}
	return nil
}

// Tree holds a founding view, which nobody has signed, to a plan, a seed and the version of the rules. All are decoded with care.
func (vetting) Tree(t merkle.Tree, head cert.Header) error {
	if head.Height == 0 && (!t.Has(fact.RulesKey()) || t.Len() != t.Count(merkle.Prefix(fact.PlanKey(nil)))+t.Count(merkle.Prefix(fact.SeedKey()))+1) {
		return errUnsignedView
	}
	return nil
}

// verified checks a certificate under the roster of its own epoch, even if a recovery has given its block up.
func verified(l *cert.Lineage, c *pb.Certificate) (cert.Header, error) {
	h, err := cert.ParseHeader(c.GetHeader())
	if err != nil {
		return h, err
	}
	if roster := l.At(h.Epoch); roster != nil {
		return roster.VerifyLock(c)
	}
	return h, cert.ErrUnknownEpoch
}
