package lookup

import (
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/accuse"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Accusations looks up every conviction, pardoned or not, by controller and then by age.
func Accusations() Lookup[Result[[]*pb.AccusationInfo]] {
	return Timeless(func(r *fact.Reader) (all Result[[]*pb.AccusationInfo]) {
		head := r.Head()
		for _, c := range fact.ConvictionsOf(nil, fact.MaxPage)(r).Items {
			member := r.Member(c.Member)
			// A pardon gives the name to a new member. Under the first rules it changed a nonce.
			heir := head.Roster.Named(member.Name)
			pardoned := heir != nil && heir.ID != c.Member || c.Pardon != head.Pardon(c.Member)
			all.Value = append(all.Value, &pb.AccusationInfo{
				Controller: member.Name, Member: uint32(c.Member), What: accused{head.Cluster, member}.lie(c.Entry),
				Time: timestamppb.New(time.UnixMicro(c.Time)), Pardoned: pardoned, Proof: c.Entry,
			})
		}
		return all
	})
}

// accused is the accuse.Keys of one controller.
type accused struct {
	cluster ident.Cluster
	plan.Controller
}

func (a accused) Cluster() ident.Cluster { return a.cluster }

func (a accused) ControllerKey(m ident.Member) *keys.Verifier[keys.Controller] {
	if m != a.ID {
		return nil
	}
	return a.Key
}

// lie says what a committed proof shows.
func (a accused) lie(proof []byte) string {
	var verdict accuse.Verdict
	entry, err := evidence.Parse(proof)
	if err == nil {
		verdict, err = accuse.Verify(a, entry)
	}
	if err != nil {
		return "a proof that this release cannot check: " + err.Error()
	}
	return verdict.String()
}
