package operate

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-sdn/cairn/internal/cli/change"
)

func TestADraftShowsEveryObjectionThatForceWouldOverrule(t *testing.T) {
	s := founded(t)
	s.change("--policy east,west,firewall")
	s.says("cairnctl drain w2 3" + onCallKey)
	const draft = "cairnctl plan draft x --network net --unwire w2,3 --wire w2,4,e2,3,5 --switch e1,esat,edge"
	objections := []string{"remove the policy from east to west", "at a port that is drained", "looks like a typing error"}
	s.refuses(draft, objections...)
	s.says(draft+" --force", append(objections, "Overruled: ")...)
}

func TestApplyShowsEveryObjectionThatForceWouldOverrule(t *testing.T) {
	s := founded(t)
	file := s.signed("--unwire w2,3 --move-controller c7,dc3=127.0.0.9:9000 --latency 50ms")
	s.says("down fw 2")
	s.cluster.dead = []string{"c5", "c6"}
	objections := []string{"the links have changed", "writes would stop", "writes might stop"}
	synctest.Test(t, func(t *testing.T) {
		(&session{t: t, cluster: s.cluster}).refuses("cairnctl plan apply "+file, objections...)
	})
	s.says("cairnctl plan apply "+file+" --force", append(objections, "certified")...)
}

func TestADrainShowsEveryObjectionThatForceWouldOverrule(t *testing.T) {
	s := founded(t)
	s.cluster.skew = time.Hour
	s.says("cairnctl drain fw --for 4h --force" + onCallKey)
	objections := []string{"the cluster's time is", "cut short the drain"}
	s.refuses("cairnctl drain fw --for 1m"+onCallKey, objections...)
	s.says("cairnctl drain fw --for 1m --force"+onCallKey, append(objections, "certified")...)
}

func TestACheckThatHangsDoesNotHoldUpAForcedChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		err := gather(ctx, true, func(ctx context.Context) error {
			<-ctx.Done()
			return errors.New("no answer")
		})
		if !change.IsObjection(err) || ctx.Err() != nil {
			t.Errorf("got %v, and %v", err, ctx.Err())
		}
	})
}

func TestNoExportBringsARevokedSwitchBack(t *testing.T) {
	s := founded(t)
	s.change("--revoke e1")
	s.says("cairnctl plan export edited")
	s.refuses("cairnctl init edited other --force", "marks e1 as revoked")
	s.change("--network edited --wire w2,3,e2,3,6") // It stays revoked.

	s.says("write net/switches.csv name,region,role,revoked w1,west,edge,TRUE w2,west,core,false fw,middle,firewall, e2,east,core, e1,east,edge,true")
	s.refuses("cairnctl plan draft x --network net --force", "marks w1 as revoked")
	s.says("cairnctl keygen switch e1 next")
	s.change("--network net --revoke w1 --add next", "e1 is no longer revoked")
}

func TestALinksOwnCostDoesNotBecomeItsFloorUnasked(t *testing.T) {
	s := founded(t)
	s.says("write net/links.csv a,a_port,b,b_port,cost,floor w1,1,w2,1,1,1 w2,2,fw,1,17,10 fw,2,e2,2,10,10 w2,3,e2,3,4,5 e1,1,e2,1,1,1")
	s.refuses("cairnctl plan draft x --network net", "above the floor for the link fw:1 - w2:2.", "--force")
	s.says("cairnctl init net other", "above the floor")
	s.change("--network net --force", "floor 10 -> 17")
	s.change("--network net --rate 9")
}

func TestThePreviewListsALiveLinkThatIsUnwired(t *testing.T) {
	s := founded(t)
	s.signed("--unwire w2,3", "QUARANTINED: w2:3 - e2:3")
	s.says("down w2 3")
	if output, err := s.run("cairnctl plan draft x --unwire w2,3"); err != nil || strings.Contains(output, "QUARANTINED") {
		t.Errorf("for a link that is down: %v\n%s", err, output)
	}
}
