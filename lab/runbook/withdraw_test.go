package runbook

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/cairn-sdn/cairn/internal/net/remote"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/rescue"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// halfApplied returns a site whose three survivors have promised and consented, and of which only c3 has entered the order.
func halfApplied(t *testing.T) *site {
	s := startSite(t, 5)
	s.kill("c1", "c2")
	s.awaitStale("c3", "c4", "c5")
	s.run("cairnctl recover draft recovery --remove c1,c2" + s.keygens("c6"))
	s.signOrder("recovery")
	s.copy("recovery/order", "whole/order")
	s.copy("recovery/view", "whole/view")
	order := s.order("recovery")
	for _, name := range []string{"c3", "c4", "c5"} {
		s.remotely(name, func(r rescue.Remote) (err error) {
			order.Promises[uint32(r.Member.ID)], err = r.Seal(t.Context(), order)
			return err
		})
	}
	for _, name := range []string{"c4", "c5"} {
		s.remotely(name, func(r rescue.Remote) (err error) {
			order.Consents[uint32(r.Member.ID)], err = r.Consent(t.Context(), order)
			return err
		})
	}
	s.stop("c3")
	s.must(os.WriteFile(filepath.Join(s.Dir, "recovery/order"), order.Bytes(), 0o600))
	s.run("cairnctl recover apply recovery c3")
	return s
}

func (s *site) order(dir string) *rescue.Order {
	return must.Get(rescue.ParseOrder(must.Get(os.ReadFile(filepath.Join(s.Dir, dir, "order")))))
}

func (s *site) remotely(name string, step func(rescue.Remote) error) {
	s.t.Helper()
	r := rescue.Reach(transport.NewIdentity(s.Reader), transport.TCP{}.Dial, s.Plan.Roster().Named(name))
	defer r.Close()
	s.must(step(r))
}

// To lift the others' seals would leave each epoch some of the survivors.
func TestAnOrderThatOneSurvivorHasEnteredIsWithdrawnAtNone(t *testing.T) {
	s := halfApplied(t)
	s.refused("cairnctl recover withdraw recovery --key operators/operator1.key", "may have entered")
	s.start("c3")
	s.awaitStatus("client.toml", "c3", "")
	s.refused("cairnctl recover withdraw whole --key operators/operator1.key", "too late")
	s.refused("cairnctl recover withdraw recovery --key operators/operator1.key", "too late")
	s.run("cairnctl recover apply recovery")
	s.AwaitSaved()
}

func TestASealIsLiftedAfterTheOldClusterHasChangedItsMembers(t *testing.T) {
	s := startSite(t, 7)
	s.kill("c1", "c2", "c3")
	s.awaitStale("c4", "c5", "c6", "c7")
	s.run("cairnctl recover draft recovery --remove c1,c2,c3")
	s.signOrder("recovery")
	s.remotely("c4", func(r rescue.Remote) error {
		_, err := r.Seal(t.Context(), s.order("recovery"))
		return err
	})
	s.start("c1", "c2", "c3")
	s.AwaitReady("c1", "c2", "c3", "c5", "c6", "c7")
	s.remove("operators/operator1.key.orders")
	s.change("--remove-controller c7")
	s.AwaitStatus("c4", func(now *pb.ServerStatus) bool { return now.Epoch == 2 })
	s.run("cairnctl recover withdraw recovery --key operators/operator2.key")
	s.AwaitReady("c4")
}

// stall has a reader begin a step at c3 again and again, and send no more.
func (s *site) stall(reader string) {
	m := s.Plan.Roster().Named("c3")
	other := must.Get(config.ReadKey[keys.Reader](filepath.Join(s.Dir, reader, "key")))
	server := remote.Controller(transport.NewIdentity(other), transport.TCP{}.Dial, m)
	s.t.Cleanup(server.Close)
	ctx := s.t.Context()
	post := func(path string, body io.Reader) int {
		response, err := server.Plain.Do(must.Get(http.NewRequestWithContext(ctx, http.MethodPost, remote.URL(m)+path, body)))
		if err != nil {
			return 0
		}
		defer response.Body.Close()
		return response.StatusCode
	}
	stall := func() {
		body, _ := io.Pipe()
		defer context.AfterFunc(ctx, func() { _ = body.Close() })()
		post(rescue.SealPath, body)
	}
	go func() {
		for ctx.Err() == nil {
			stall()
		}
	}()
	s.Until(func() error {
		if status := post(rescue.SealPath, http.NoBody); status != rescue.StatusAgain {
			return fmt.Errorf("the stalled request has no turn yet: %d", status)
		}
		return nil
	})
}

func TestAStalledReaderHoldsUpNoRecovery(t *testing.T) {
	s := startSite(t, 4)
	others := []string{"one", "two", "three"}
	for _, name := range others {
		s.run("cairnctl keygen reader " + name + " " + name)
		s.change("--add " + name + "/" + name + ".pub")
	}
	s.AwaitSaved()
	s.CheckSaved("c3")
	s.kill("c1", "c2")
	s.awaitStale("c3", "c4")

	for _, name := range others {
		s.stall(name)
	}
	s.run("cairnctl recover draft recovery --timeout 30s --remove c1,c2" + s.keygens("c5", "c6"))
	s.signOrder("recovery")
	s.install("recovery", "c5", "c6")
	s.run("cairnctl recover apply recovery --timeout 30s")
	s.AwaitSaved()
}

func TestAHalfAppliedOrderIsSupersededOnRunningControllers(t *testing.T) {
	s := halfApplied(t)
	s.start("c3")
	s.awaitStatus("client.toml", "c3", "")
	s.run("cairnctl recover draft second --accept-loss --supersede recovery/trust --remove c1,c2" + s.keygens("c7"))
	s.run("cairnctl recover sign second --force --key operators/operator1.key")
	s.run("cairnctl recover sign second --force --key operators/operator2.key")
	s.install("second", "c7")
	s.run("cairnctl recover apply second")
	for _, name := range []string{"c3", "c4", "c5"} {
		s.awaitStatus("client.toml", name, "")
	}
	// Whether or not the new epoch has begun, the first order is refused, and restarts nobody.
	s.refused("cairnctl recover apply recovery --timeout 30s", "is void")
	s.AwaitSaved()
	s.AwaitReady("c3", "c4", "c5", "c7")
}
