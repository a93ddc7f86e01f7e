package mirror_test

import (
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

func TestAListedNetworkIsTheProvedOne(t *testing.T) {
	cluster := sample(t)
	m := follow(t, cluster, true)
	cluster.PortDown("hub", "1")
	cluster.LinkUp("w", "9", "e", "9", 1)
	m.await(3, false)
	list := func(version uint64) (listedStale, provedStale bool) {
		want, asOf, err := m.Network(t.Context(), client.At(version))
		must.Pass(t, err)
		stream, err := pbconnect.NewMirrorServiceClient(http.DefaultClient, "http://"+m.unlocked()).Network(t.Context(), &pb.NetworkRequest{Version: version})
		must.Pass(t, err)
		got := new(pb.NetworkResponse)
		for stream.Receive() {
			proto.Merge(got, stream.Msg())
		}
		must.Pass(t, stream.Err())
		if got.AsOf.GetVersion() != asOf.Version || !slices.Equal(got.Root, asOf.Root[:]) || len(got.Policies) != 1 ||
			!proto.Equal(got, &pb.NetworkResponse{AsOf: got.AsOf, Root: got.Root, Policies: want.Policies, Switches: want.Switches, Links: want.Links}) {
			t.Errorf("version %d is listed as %v, want %v", version, got, want)
		}
		return got.AsOf.GetStale(), asOf.Stale
	}
	for version := range uint64(4) {
		// On a busy machine the mirror may turn stale, or fresh again, between the two reads.
		must.Await(t, "both reads are fresh or both stale", func() bool {
			listed, proved := list(version)
			return listed == proved
		})
	}

	// No load can make a mirror fresh that has no quorum, so here each tag must be right at once.
	for _, s := range cluster.Servers {
		s.SetFresh(false)
	}
	m.await(3, true)
	for i := range uint64(20) {
		if listed, proved := list(i % 4); !listed || !proved {
			t.Errorf("version %d is stale in the listing: %t, and in the proved network: %t", i%4, listed, proved)
		}
	}
}

func TestAMisspeltFieldIsRefused(t *testing.T) {
	m := follow(t, sample(t), true)
	for call, request := range map[string]string{
		pbconnect.MirrorServiceHistoryProcedure: `{"switch":"w","port":"1","befor":1}`,
		pbconnect.ViewServiceLinkProcedure:      `{"switch":"w","port":"1","befor":1}`,
	} {
		path := call + "?encoding=json&message="
		if status, body := m.get(path + url.QueryEscape(request)); status != http.StatusBadRequest || !strings.Contains(body, "befor") {
			t.Errorf("%s gave %d %s", call, status, body)
		}
		if status, body := m.get(path + url.QueryEscape(`{"switch":"w","port":"1"}`)); status != http.StatusOK {
			t.Errorf("%s gave %d %s", call, status, body)
		}
	}
}
