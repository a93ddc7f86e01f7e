package runbook

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/controller"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/lab/drill/node"
	"github.com/cairn-sdn/cairn/lab/drill/node/wire"
)

// startForger runs a controller that forges links. It runs in this process, since cairn cannot lie.
func (s *site) startForger(name string) (stop func() error) {
	orders, end := io.Pipe()
	s.t.Cleanup(func() { _ = end.Close() })
	return s.Go(func(ctx context.Context) error {
		return node.Run(ctx, node.Options{
			Config: s.Config(name), Orders: []wire.Order{{Action: wire.Lie, Arg: "forge", Group: []string{name}}},
			Adapt: func(p *controller.Parts) { p.Network = transport.TCP{} },
			In:    orders, Out: io.Discard, Log: io.Discard,
		})
	})
}

func TestAForgerIsEvictedFromTheAlarmToItsReplacement(t *testing.T) {
	s := newSite(t, 4)
	s.start("c1", "c3", "c4")
	s.startForger("c2")
	s.StartSwitches()
	s.AwaitSaved()
	s.run("cairnctl backup c3 nightly")
	s.awaitConvicted("c2")
	s.run("cairnctl accusations --export proofs")
	s.run("cairnctl verify proofs/c2-1.json --trust trust")

	s.keygen("c5")
	s.change("--remove-controller c2 --add c5/c5.pub")
	s.run("cairnctl join c5 plan trust")
	s.start("c5")
	s.AwaitRoute()
	s.AwaitReady("c1", "c3", "c4", "c5")
	s.run("cairnctl verify proofs/c2-1.json --trust trust")

	s.kill("c1") // Nothing commits now without the vote of c5.
	s.AwaitSaved()
	s.remove("c1/data")
	s.run("cairnctl restore nightly c1") // The backup is of the epoch before.
	s.start("c1")
	s.AwaitReady("c1")
	s.CheckSaved("c1", "c3", "c4", "c5")
}

func TestAPardonedForgerVotesUnderItsNextKey(t *testing.T) {
	s := newSite(t, 4)
	s.start("c1", "c3", "c4")
	stopForger := s.startForger("c2")
	s.StartSwitches()
	s.AwaitSaved()
	s.awaitConvicted("c2")
	s.must(stopForger())
	s.start("c2")

	s.refused("cairnctl plan draft change --pardon c2", "cairnctl rekey")
	s.run("cairnctl rekey c2")
	s.refused("cairnctl join c2 plan trust", "apply the change that adds it")
	s.AwaitReady("c2")
	s.change("--pardon c2 --add c2/c2.pub")
	s.refused("cairnctl join c2 plan trust", "stop c2")
	s.stop("c2")
	s.run("cairnctl join c2 plan trust")
	s.refused("cairnctl join c2 plan trust", "has joined before")
	s.start("c2")
	s.AwaitRoute()
	s.AwaitReady(s.Names...)
	if status, list := s.run("cairnctl status"), s.run("cairnctl accusations"); strings.Contains(status, "CONVICTED") || !strings.Contains(list, "c2 (since removed)") {
		t.Errorf("after the pardon:\n%s%s", status, list)
	}
	s.kill("c1") // Nothing commits now without the vote of c2.
	s.AwaitSaved()
	s.CheckSaved("c2", "c3", "c4")
}

func (s *site) awaitConvicted(name string) {
	s.t.Helper()
	s.Until(func() error {
		if status := s.run("cairnctl status"); !strings.Contains(status, "CONVICTED: "+name+" ") {
			return errors.New(status)
		}
		return nil
	})
}
