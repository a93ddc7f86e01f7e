package cert_test

import (
	"os"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Release 4f6cd8d wrote the files: an order with no terms, a change of members, an order with terms, and a block after that.
func TestAHistoryThatAnEarlierReleaseRecoveredStillVerifiesAndGoesOn(t *testing.T) {
	stored := func(name string) []byte { return must.Get(os.ReadFile("testdata/recovered." + name)) }
	l, lock, commit := must.Get(cert.ParseLineage(stored("trust"))), new(pb.Certificate), new(pb.Certificate)
	must.Pass(t, lock.UnmarshalVT(stored("lock")))
	must.Pass(t, commit.UnmarshalVT(stored("commit")))
	must.Get(l.Roster().VerifyLock(lock))
	h := must.Get(l.VerifyCommit(commit))
	if h.Epoch != 4 || h.Height != 7 || l.LastKept(1) != 1 || l.LastKept(3) != 5 {
		t.Fatalf("it ends at %+v, and keeps up to %d and %d", h.Mark(), l.LastKept(1), l.LastKept(3))
	}

	// Its stored votes could be a rival's, so others follow its last order once the upgraded controllers have made a block.
	founding, forced := l.Until(1), l.Since(1)
	forced[2] = proto.CloneOf(forced[2])
	forced[2].GetRecovery().First = commit
	if next, err := founding.Advance(0, forced); err == nil || next.Roster().Epoch != 3 {
		t.Errorf("votes that name no roster lead to epoch %d: %v", next.Roster().Epoch, err)
	}
	h.Height++
	named := chain.Certify(chain.Earlier(2, 1).Cluster, l.Roster(), cert.Commit, &h)
	must.Get(must.Get(founding.Advance(0, l.News(1, named))).VerifyCommit(commit))
}
