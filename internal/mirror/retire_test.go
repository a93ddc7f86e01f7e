package mirror_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/mirror"
	"github.com/cairn-sdn/cairn/internal/net/remote"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/query/backfill"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestAnArchiveWhoseClockWasAheadIsRetired(t *testing.T) {
	t.Parallel()
	c, m := archivedCluster(t)
	c.awaitKept("c1", hasArchives(1))
	m.stop()
	conf := must.Get(config.LoadMirror(filepath.Join(c.Dir, config.ClientFile)))
	roster := conf.Lineage.Roster()
	c1 := remote.Controller(transport.NewIdentity(conf.Key), transport.TCP{}.Dial, &roster.Members[0])
	defer c1.Close()
	claim := backfill.Claimant{Key: conf.Key, Cluster: roster.Cluster, Archive: 1}.Claim(time.Now().Add(time.Hour), durable.Place{Epoch: 1}, nil)
	must.Get(c1.Exchange(t.Context(), &pb.KeptMessage{Claims: []*pb.ArchiveClaim{claim}}))
	c.awaitKept("c1", hasArchives(2))
	must.Pass(t, mirror.Retire(t.Context(), conf))
	c.awaitKept("c1", hasArchives(0))
}
