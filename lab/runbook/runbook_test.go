package runbook

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// beginRecovery returns the recovery's name, which ends the output.
func (s *site) beginRecovery() string {
	words := strings.Fields(s.run("cairnctl recover begin recovery"))
	return words[len(words)-1]
}

func (s *site) seal(recovery string, names ...string) {
	for _, name := range names {
		s.run(fmt.Sprintf("cairnctl recover seal %s %s.sealed --for %s", name, name, recovery))
	}
}

func (s *site) signAndApply(survivors, newcomers []string) {
	s.run("cairnctl recover sign recovery --key operators/operator1.key")
	s.run("cairnctl recover sign recovery --key operators/operator2.key")
	for _, name := range newcomers {
		s.run("cairnctl join " + name + " plan recovery/trust")
	}
	for _, name := range append(survivors, newcomers...) {
		s.run("cairnctl recover apply recovery " + name)
	}
}

func TestTheLargestSiteIsLostForGoodUnderWrites(t *testing.T) {
	s := startSite(t, 7)
	survivors, newcomers := []string{"c4", "c5", "c6", "c7"}, []string{"c8", "c9", "c10"}
	for _, name := range survivors {
		s.run("cairnctl backup " + name + " " + name + ".bak")
	}
	s.AwaitSaved()
	s.kill("c1", "c2", "c3")
	s.remove("c1", "c2", "c3")

	recovery := s.beginRecovery()
	for _, name := range newcomers {
		s.keygen(name)
	}
	const roster = " --remove c1,c2,c3 --add c8 --add c9 --add c10"
	s.refused("cairnctl recover draft recovery c4.bak c5.bak c6.bak c7.bak"+roster, "saved updates may be lost")
	s.refused("cairnctl recover seal c4 c4.sealed --for "+recovery, "stop c4 first")
	s.stop(survivors...)
	s.seal(recovery, survivors...)
	s.refused("cairn controller --config c4/cairn.toml", "sealed for a recovery")
	s.run("cairnctl recover draft recovery c4.sealed c5.sealed c6.sealed c7.sealed" + roster)
	s.checkReceiptsIn("recovery/view")
	s.signAndApply(survivors, newcomers)
	s.start(survivors...) // Four of seven commit nothing, so the epoch does not exist yet.
	s.AwaitStatus("c4", func(now *pb.ServerStatus) bool { return now.Epoch == 2 })
	t.Run("a read is stale meanwhile", func(t *testing.T) {
		_, asOf, err := s.Client.PlanHead(t.Context())
		if err != nil || !asOf.Stale || s.Client.Membership().Epoch != 1 {
			t.Fatalf("before the first block, the client reads version %d in epoch %d: %v", asOf.Version, s.Client.Membership().Epoch, err)
		}
		s.run("cairnctl route w1 e1")
	})
	s.start(newcomers...)

	s.AwaitSaved()
	s.AwaitRoute()
	s.AwaitReady(newcomers...)
	s.kill("c4", "c5") // Nothing commits now without all three newcomers.
	s.AwaitSaved()
	s.CheckSaved("c6", "c7", "c8", "c9", "c10")
	s.run("cairnctl route w1 e1")
}

func TestARecoveryIsAbandonedWhenTheSiteComesBack(t *testing.T) {
	s := startSite(t, 4)
	s.kill("c1", "c2")
	s.stop("c3", "c4")
	s.seal(s.beginRecovery(), "c3", "c4")
	s.run("cairnctl recover unseal c3 --abandon")
	s.run("cairnctl recover unseal c4 --abandon")
	s.start(s.Names...)
	s.AwaitSaved()
	s.CheckSaved(s.Names...)
}

func TestAControllerIsRestoredFromABackup(t *testing.T) {
	s := startSite(t, 4)
	s.run("cairnctl backup c1 nightly")
	s.AwaitSaved()
	s.kill("c2")
	s.remove("c2/data")
	s.run("cairnctl restore nightly c2")
	s.start("c2")
	s.AwaitReady("c2")
	s.kill("c1") // Nothing commits now without the vote of c2.
	s.AwaitSaved()
	s.CheckSaved("c2", "c3", "c4")
}

func TestAFifthControllerIsAdded(t *testing.T) {
	s := startSite(t, 4)
	s.keygen("c5")
	s.change("--add c5")
	s.run("cairnctl join c5 plan trust")
	s.start("c5")
	s.AwaitRoute()
	s.AwaitReady("c5")
	s.kill("c1") // Nothing commits now without the vote of c5.
	s.AwaitSaved()
	s.CheckSaved("c2", "c3", "c4", "c5")
}

func TestControllersAreRestartedInTurn(t *testing.T) {
	s := startSite(t, 4)
	for _, name := range s.Names {
		s.restart(name)
	}
	s.CheckSaved(s.Names...)
}

func (s *site) restart(name string) {
	s.stop(name)
	s.AwaitSaved()
	s.start(name)
	s.AwaitReady(name)
}

func TestEveryDiskIsLostAndABackupRemains(t *testing.T) {
	s := startSite(t, 4)
	s.run("cairnctl backup c1 nightly")
	lastNight := s.AwaitStatus("c1", func(*pb.ServerStatus) bool { return true }).Version
	s.AwaitStatus("c1", func(now *pb.ServerStatus) bool { return now.Version > lastNight+200 })
	s.AwaitSaved()
	lost, err := s.Client.Version(t.Context())
	s.must(err)
	s.kill(s.Names...)
	s.remove("c1", "c2", "c3", "c4/data")

	s.run("cairnctl restore nightly c4") // Switches and clients know only the old keys.
	s.beginRecovery()
	draft, newcomers := "cairnctl recover draft recovery nightly --remove c1,c2,c3", []string{"c5", "c6", "c7"}
	for _, name := range newcomers {
		s.keygen(name)
		draft += " --add " + name
	}
	s.refused(draft, "saved updates may be lost")
	s.run(draft + " --accept-loss")
	s.signAndApply([]string{"c4"}, newcomers)
	s.start("c4", "c5", "c6", "c7")
	s.Until(func() error {
		_, asOf, err := s.Client.PlanHead(t.Context())
		if err == nil && asOf.Version < lost.Version+1e12 {
			t.Fatalf("the client reads version %d, whose number the lost cluster may have used: it had reached %d", asOf.Version, lost.Version)
		}
		return err
	})
	s.AwaitSaved()
	s.AwaitRoute()
	s.CheckSaved("c4", "c5", "c6", "c7")
}

func TestTheOnlyReadersKeyIsLost(t *testing.T) {
	s := startSite(t, 4)
	s.run("cairnctl keygen reader desk desk")
	s.run("cairnctl backup c1 nightly")
	s.run("cairnctl plan draft readmit --backup nightly --add desk/desk.pub")
	s.run("cairnctl plan sign readmit --key operators/operator1.key")
	s.stop("c1")
	s.refused("cairn controller --config c1/cairn.toml --submit readmit", "signed by 1 of the 2")
	s.run("cairnctl plan sign readmit --key operators/operator2.key")
	s.startWith("c1", "--submit readmit")
	s.must(os.Link(filepath.Join(s.Dir, "trust"), filepath.Join(s.Dir, "desk/trust")))
	s.Until(func() error { return s.command("cairnctl plan show --config desk/client.toml").Run() })
}
