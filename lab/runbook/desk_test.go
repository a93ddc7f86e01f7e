package runbook

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/client"
)

func (s *site) signOrder(dir string) {
	s.run("cairnctl recover sign " + dir + " --key operators/operator1.key")
	s.run("cairnctl recover sign " + dir + " --key operators/operator2.key")
}

// install is what each new machine needs once the order is signed.
func (s *site) install(dir string, names ...string) {
	for _, name := range names {
		s.run("cairnctl join " + name + " plan " + dir + "/trust")
	}
	s.start(names...)
}

// keygens makes new controllers, and returns the flags that add them.
func (s *site) keygens(names ...string) (flags string) {
	for _, name := range names {
		s.keygen(name)
		flags += " --add " + name
	}
	return flags
}

// awaitStatus waits until a controller says some words of itself.
func (s *site) awaitStatus(config, name, words string) {
	s.t.Helper()
	reader, err := client.Open(filepath.Join(s.Dir, config))
	s.must(err)
	defer reader.Close()
	s.Until(func() error {
		status, err := reader.Controller(s.t.Context(), name)
		if err == nil && !strings.Contains(status.Why, words) {
			err = fmt.Errorf("%s is %s, and does not say %q: %s", name, status.Phase, words, status.Why)
		}
		return err
	})
}

// awaitStale waits until controllers have noticed that the quorum is gone.
func (s *site) awaitStale(names ...string) {
	s.t.Helper()
	for _, name := range names {
		s.Until(func() error {
			status, err := s.Client.Controller(s.t.Context(), name)
			if err == nil && !status.Stale {
				err = errors.New(name + " is fresh")
			}
			return err
		})
	}
}

func (s *site) copy(from, to string) {
	content, err := os.ReadFile(filepath.Join(s.Dir, from))
	s.must(errors.Join(err, os.MkdirAll(filepath.Dir(filepath.Join(s.Dir, to)), 0o700)))
	s.must(os.WriteFile(filepath.Join(s.Dir, to), content, 0o600))
}

// otherDesk makes a reader's folder with a trust file of its own, and returns its configuration.
func (s *site) otherDesk(name, trust string) string {
	s.copy("client.toml", name+"/client.toml")
	s.copy("key", name+"/key")
	s.copy(trust, name+"/trust")
	return name + "/client.toml"
}

// This is "Recovering" in docs/operating/recovery.md. No command runs on a survivor's machine.
func TestTheLargestSiteIsRecoveredFromOneDesk(t *testing.T) {
	s := startSite(t, 7)
	newcomers := []string{"c8", "c9", "c10"}
	draft := "cairnctl recover draft recovery --remove c1,c2,c3" + s.keygens(newcomers...)
	s.refused(draft, "the cluster needs no recovery")
	s.change("--rate 4000")
	s.AwaitSaved()
	s.kill("c1", "c2", "c3")
	s.remove("c1", "c2", "c3")
	s.awaitStale("c4", "c5", "c6", "c7")

	if out := s.run(draft); !strings.Contains(out, "if at most 1 of these 4 survivors") {
		t.Fatal(out)
	}
	s.checkReceiptsIn("recovery/view")
	s.run("cairnctl recover sign recovery --key operators/operator1.key")
	s.refused("cairnctl recover apply recovery --force", "signed by 1 of the 2")
	s.run("cairnctl recover sign recovery --key operators/operator2.key")
	s.install("recovery", newcomers...)
	s.run("cairnctl recover apply recovery")

	s.AwaitSaved()
	s.AwaitRoute()
	s.AwaitReady(newcomers...)
	s.run("cairnctl recover apply recovery") // Again does no harm.
	s.refused("cairnctl recover withdraw recovery --key operators/operator1.key", "too late")
	s.kill("c4", "c5") // Nothing commits now without all three newcomers.
	s.AwaitSaved()
	s.CheckSaved("c6", "c7", "c8", "c9", "c10")
	if out := s.run("cairnctl plan show"); !strings.Contains(out, "4000") {
		t.Errorf("the plan has lost its change: %s", out)
	}
}

// The survivors go on voting for its proposals for some seconds.
func TestADraftHoldsIfTheLeaderSurvives(t *testing.T) {
	s := startSite(t, 4)
	status, err := s.Client.Controller(t.Context(), "c1")
	s.must(err)
	others := slices.DeleteFunc(slices.Clone(s.Names), func(name string) bool { return name == status.Leader })
	s.kill(others[:2]...)
	s.awaitStale(status.Leader, others[2])
	s.run("cairnctl recover draft recovery --remove " + strings.Join(others[:2], ",") + s.keygens("c5", "c6"))
	s.signOrder("recovery")
	s.install("recovery", "c5", "c6")
	s.run("cairnctl recover apply recovery")
	s.AwaitSaved()
}

func TestAWithdrawnOrderLetsTheOldClusterGoOn(t *testing.T) {
	s := startSite(t, 7)
	s.kill("c1", "c2", "c3")
	s.awaitStale("c4", "c5", "c6", "c7")
	s.run("cairnctl recover draft recovery --remove c1,c2,c3")
	s.signOrder("recovery")
	s.copy("recovery/order", "copy/order")
	s.copy("recovery/view", "copy/view")
	s.kill("c7")
	s.refused("cairnctl recover apply recovery", "nobody has entered the order")
	s.kill("c4")
	s.start("c1", "c2", "c3", "c4", "c7")
	s.awaitStatus("client.toml", "c4", "sealed") // A seal outlasts a restart.

	s.refused("cairnctl recover withdraw recovery --key operators/operator3.key", "who has signed")
	s.awaitStatus("client.toml", "c7", "")
	s.run("cairnctl recover withdraw recovery --key operators/operator2.key")
	s.refused("cairnctl recover apply recovery", "withdrawn")
	s.refused("cairnctl recover apply copy", "void")
	s.AwaitSaved()
	s.CheckSaved(s.Names...)
}

// The three newcomers are a quorum by themselves. The kept controller never starts, so no switch or reader can warn them.
func TestNewMembersAskTheOldOnesBeforeTheyVote(t *testing.T) {
	s := startSite(t, 4)
	s.stop(s.Names...)
	s.seal(s.beginRecovery(), "c4")
	newcomers := []string{"c5", "c6", "c7"}
	s.run("cairnctl recover draft recovery c4.sealed --accept-loss --remove c1,c2,c3" + s.keygens(newcomers...))
	s.signOrder("recovery")
	s.start("c1", "c2", "c3")
	s.AwaitSaved()
	s.change("--rate 4000")

	s.signAndApply(nil, newcomers)
	s.start(newcomers...)
	desk := s.otherDesk("new", "recovery/trust")
	for _, name := range newcomers {
		s.awaitStatus(desk, name, "the recovery order is void")
	}
	s.AwaitSaved()
	if out := s.run("cairnctl plan show"); !strings.Contains(out, "4000") {
		t.Errorf("the plan has lost its change: %s", out)
	}
}

// The operators' keys come from a safe, and the desk is new. Only the switches know that c4 was replaced.
func TestASwitchShowsARivalMembershipAndTheNextOrderSupersedesIt(t *testing.T) {
	s := startSite(t, 4)
	s.run("cairnctl backup c1 nightly")
	s.copy("trust", "founding")
	s.change("--remove-controller c4" + s.keygens("c5"))
	s.run("cairnctl join c5 plan trust")
	s.start("c5")
	s.stop("c4")
	s.AwaitReady("c5")
	s.AwaitSaved()
	s.copy("trust", "rival")
	s.kill("c1", "c2", "c3", "c5")
	s.remove("c1/data", "receipts", "operators/operator1.key.orders", "operators/operator3.key.orders")
	s.copy("founding", "c1/trust")
	desk := s.otherDesk("new", "founding")
	ctl := "cairnctl --config " + desk + " recover "

	newcomers := []string{"c6", "c7", "c8"}
	s.run("cairnctl restore nightly c1")
	s.run(ctl + "draft first nightly --accept-loss --remove c2,c3,c4" + s.keygens(newcomers...))
	s.signOrder("first")
	s.install("first", newcomers...)
	s.run(ctl + "apply first c1")
	s.start("c1") // Had it run before, a switch could have led it to the other membership first.
	s.copy("first/trust", "new/trust")
	for _, name := range append(newcomers, "c1") {
		s.awaitStatus(desk, name, "the recovery order is void")
	}

	s.refused(ctl+"draft second", "--accept-loss")
	if out := s.run(ctl + "draft second --accept-loss"); !strings.Contains(out, "SUPERSEDES") {
		t.Fatal(out)
	}
	s.signOrder("second")
	s.run(ctl + "apply second")
	s.AwaitSaved() // The switches have crossed.
	s.AwaitRoute()
}

// Nobody lies, and every survivor's disk is from before a change.
func TestADraftNamesTheChangesThatItWouldLose(t *testing.T) {
	s := startSite(t, 4)
	s.stop("c3", "c4")
	for _, name := range []string{"c3", "c4"} {
		s.must(os.CopyFS(filepath.Join(s.Dir, name+".old"), os.DirFS(filepath.Join(s.Dir, name, "data"))))
	}
	s.start("c3", "c4")
	s.AwaitSaved()
	s.change("--rate 4000")
	s.kill(s.Names...)
	for _, name := range []string{"c3", "c4"} {
		s.remove(name + "/data")
		s.must(os.Rename(filepath.Join(s.Dir, name+".old"), filepath.Join(s.Dir, name, "data")))
	}
	s.seal(s.beginRecovery(), "c3", "c4")
	s.refused("cairnctl recover draft recovery c3.sealed c4.sealed --remove c1,c2"+s.keygens("c5", "c6"), "4000 updates a second")
}
