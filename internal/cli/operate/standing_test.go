package operate

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-sdn/cairn/internal/cli/change"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestADrainThatIsOnItsWayCannotFollowAnUndrain(t *testing.T) {
	s := founded(t)
	s.says("cairnctl plan show")
	late := must.Get(change.Drain(s.cluster.plan, time.UnixMicro(s.cluster.plan.Founded()), netfile.Port{Switch: "w2", Name: "3"}, time.Hour, ""))
	late.Change.SignOnCall(must.Get(config.ReadKey[keys.OnCall]("run/operators/oncall.key")))
	s.says("cairnctl undrain w2 3"+onCallKey, "no drain of its own")
	if err := s.cluster.SubmitChange(t.Context(), late.Change.Bytes()); err == nil {
		t.Error("the drain was taken")
	}
}

func TestADraftFindsNothingToChangeOnlyInAPlanThatStands(t *testing.T) {
	const draft = "cairnctl plan draft x --network net --if-changed"
	s := founded(t)
	s.says(draft, "nothing to change")
	s.says("quorum lost")
	s.refuses(draft, "there may be a newer one")
	s.says("quorum back")

	file := s.signed("--rate 9")
	cut := &session{t: t, cluster: s.cluster}
	cut.cluster.overtake = func() { cut.cluster.stale = true }
	synctest.Test(t, func(t *testing.T) {
		cut.t = t
		cut.refuses("cairnctl plan apply "+file, "not known to have committed")
	})
	s.refuses(draft, "may still commit")
	s.says("cairnctl plan withdraw " + file + " --key run/operators/operator1.key")
	s.says(draft, "nothing to change")
}

func TestATableWithNoRowsIsTakenOnlyByForce(t *testing.T) {
	s := founded(t)
	s.change("--service web,10.0.0.0/8,w1,e1 --service pay,11.0.0.0/8,w1,e1")
	s.says("cairnctl plan export edited")
	s.says("write edited/services.csv name,prefix,from,to")
	s.refuses("cairnctl plan draft x --network edited", "services.csv has no rows", "all 2")
	s.change("--network edited --force", "- service pay")
}
