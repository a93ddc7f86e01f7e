package supervise

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/lab/drill/node/wire"
	"github.com/cairn-sdn/cairn/lab/drill/runfolder"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/lab/workload"
)

func TestALateSupervisorAimsAtTheLeaderOfTheFaultsMoment(t *testing.T) {
	folder := must.Get(runfolder.Dir(t.TempDir()).Prepare(&workload.Workload{Network: viewtest.Ring(6, 1)}, runfolder.Options{Controllers: 4}))
	s := must.Get(New(t.Context(), folder, Options{Names: []string{"c3"}}))
	defer func() { must.Pass(t, s.Stop()) }()

	// Another supervisor has played the fault on time, and that has deposed c1.
	due := time.Now().Add(-time.Second)
	for _, e := range []wire.Event{
		{At: due.Add(-time.Second), Epoch: 1, Term: 1, Leader: "c1"},
		{At: due.Add(5 * time.Millisecond), Epoch: 1, Term: 2, Leader: "c2"},
	} {
		s.members[2].own.hear(must.Get(json.Marshal(e)))
	}
	if got := names(s.targets(workload.Next, s.leaderAt(t.Context(), due))); len(got) != 1 || got[0] != "c2" {
		t.Errorf("it takes %v for next", got)
	}
}
