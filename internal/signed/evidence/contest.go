package evidence

import (
	"errors"
	"fmt"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// maxContest is the size of the largest encoded pb.Contest.
const maxContest = 12

// SignContest returns the entry by which a holder of a switch's key says that there is another.
func SignContest(cluster ident.Cluster, key keys.Private[keys.Switch], sw ident.Switch, generation uint32) []byte {
	body, _ := (&pb.Contest{Switch: uint32(sw), Generation: generation}).MarshalVT() // It never fails.
	return Wrap(KindContest, key.Sign(keys.Contest, cluster, ident.Sum(body)), body)
}

func (e *Entry) parseContest() error {
	if len(e.Body) > maxContest {
		return errors.New("the contest is too long")
	}
	e.Contest = new(pb.Contest)
	if err := e.Contest.UnmarshalVT(e.Body); err != nil {
		return fmt.Errorf("malformed contest: %w", err)
	}
	return nil
}
