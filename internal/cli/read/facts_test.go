package read

import (
	"encoding/json"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

// Each question for the newest version makes another, with one more fault.
func TestLinksShowsTheFaultsOfTheVersionThatItNames(t *testing.T) {
	for range 10 {
		cluster := standin.New(t, standin.SampleWithServices())
		cluster.LayServices()
		var mu sync.Mutex
		var since []uint64
		switches := []string{"w", "hub", "e", "far"}
		for _, s := range cluster.Servers {
			s.Behave(func(honest http.Handler) http.Handler {
				return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if mu.Lock(); r.URL.Path == pbconnect.ViewServiceHeadProcedure && len(since) < 2*len(switches) {
						kind := [...]segment.ConditionKind{segment.ForeignFlows, segment.TableFull}[len(since)%2]
						cluster.SetFlow(switches[len(since)/2], segment.Condition{Kind: kind}.Entry().Flow())
						since = append(since, cluster.Head.View.Version())
					}
					mu.Unlock()
					honest.ServeHTTP(w, r)
				})
			})
		}
		var got struct {
			Version uint64
			Faults  []obstacle
		}
		must.Pass(t, json.Unmarshal([]byte(must.Get(run(t, cluster, "links", "--from", "c1", "--json"))), &got))
		want := 0
		mu.Lock()
		for _, version := range since {
			if version <= got.Version {
				want++
			}
		}
		mu.Unlock()
		if len(got.Faults) != want {
			t.Fatalf("version %d has %d faults, and it shows %v", got.Version, want, got.Faults)
		}
	}
}

func TestNoMoveIsAskedForWhileTheViewCannotRecordOne(t *testing.T) {
	cluster := standin.New(t, standin.SampleWithServices())
	cluster.SetFlow("hub", segment.Condition{Kind: segment.Forwards}.Entry().Flow())
	for _, command := range []string{"switch hub", "link hub 4"} {
		if out := must.Get(run(t, cluster, strings.Fields(command)...)); strings.Contains(out, "cairn-agent move") {
			t.Errorf("%s says:\n%s", command, out)
		}
	}
	want(t, cluster, "switch hub", "the upgrade is not finalized")
	cluster.Certify(evidence.CurrentRules.Entry().Raw)
	want(t, cluster, "switch e", "no services: the switch takes no services")
	want(t, cluster, "link hub 4", "no services at e: the switch takes no services")
}
