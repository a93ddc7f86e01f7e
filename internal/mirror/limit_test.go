package mirror_test

import (
	"context"
	"testing"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/net/remote"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestEachReaderOfAMirrorHasItsOwnAllowance(t *testing.T) {
	cluster := sample(t)
	greedy, modest := keys.Generate[keys.Reader](), keys.Generate[keys.Reader]()
	cluster.Change(admitting(greedy))
	cluster.Change(admitting(modest))
	for range 3 {
		cluster.Certify()
	}
	m := follow(t, cluster, true)
	as := func(key keys.Private[keys.Reader]) *remote.Server {
		server := remote.Mirror(m.address, cluster.Lineage.Cluster(), key)
		t.Cleanup(server.Close)
		return server
	}
	first, second := as(greedy), as(modest)
	for version := range uint64(5) {
		must.Eventually(t, func() error {
			_, _, err := m.Link(t.Context(), "w", "1", client.At(version+1))
			return err
		})
		if _, err := first.Head(t.Context(), &pb.HeadRequest{Hold: version + 1}); (err == nil) != (version < 4) {
			t.Fatalf("a reader's hold of version %d gives %v", version+1, err)
		}
	}
	must.Get(second.Head(t.Context(), &pb.HeadRequest{Hold: 5}))

	watches := func(server *remote.Server) bool {
		stream := must.Get(server.Watch(t.Context(), new(pb.WatchRequest)))
		context.AfterFunc(t.Context(), func() { _ = stream.Close() })
		return stream.Receive()
	}
	for i := range 257 {
		if watches(first) != (i < 256) {
			t.Fatalf("a reader's watch %d is taken, or refused, wrongly", i+1)
		}
	}
	if !watches(second) {
		t.Error("another reader's first watch is refused")
	}
}
