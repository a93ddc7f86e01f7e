package client_test

import (
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestAConvictionIsPardonedOnceItsNameHasANewKey(t *testing.T) {
	for name, want := range map[string]bool{"c2": true, "c8": false} {
		standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
			cluster.Convict(2)
			next := cluster.Head.View.Plan().NextRoster()
			heir := next.Members[1]
			heir.Id, heir.Name, heir.Key = 8, name, keys.Generate[keys.Controller]().Public().Bytes()
			next.Members = append(slices.Delete(next.Members, 1, 2), heir)
			cluster.Change(&pb.PlanEdit{Roster: must.Get(next.MarshalVT())})
			if all, _, err := open(t, cluster).Accusations(t.Context()); err != nil || len(all) != 1 || all[0].Pardoned != want {
				t.Errorf("with %s in its place, got %d convictions, %v; want one with pardoned %v", name, len(all), err, want)
			}
		})
	}
}
