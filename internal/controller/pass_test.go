package controller_test

import (
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/cairn-sdn/cairn/internal/net/remote"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/rescue"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestAPassLetsOneDeskBringOneOrderAndReadNothing(t *testing.T) {
	c := newCluster(t, 4)
	c.start("c1")
	c.AwaitStatus("c1", func(*pb.ServerStatus) bool { return true })
	history, desk := chain.Of(c.Cluster), keys.Generate[keys.Reader]()
	c1 := history.Lineage.Roster().Member(1)
	draft := func() *rescue.Order {
		change, v := history.Order(history.Head.View, c.Plan.NextRoster())
		return &rescue.Order{Lineage: history.Lineage, Roster: v.Plan().Roster(), Change: change, Desk: desk.Public().Bytes()}
	}
	other := draft()
	if other.GivePass(c.Operators[0], c.Plan); other.Pass != nil {
		t.Fatal("a key that the order's plan does not list gets a pass")
	}
	history.Commit(must.Get(history.Sign(c.Plan, &pb.PlanEdit{Access: []*pb.PlanAccess{{Name: "desk", Key: desk.Public().Bytes(), Role: plan.Reader}}})).Entry())
	order := draft()
	pass := func(by keys.Private[keys.Operator]) []byte {
		order.GivePass(by, history.Head.View.Plan())
		return order.Pass
	}
	bring := func(order *rescue.Order, key keys.Private[keys.Reader], pass []byte) error {
		r := rescue.Reach(transport.NewIdentity(key).Bearing(pass), transport.TCP{}.Dial, c1)
		defer r.Close()
		_, err := r.HasEntered(t.Context(), order)
		return err
	}
	good := pass(c.Operators[0])
	c.must(bring(order, desk, good))
	for name, err := range map[string]error{
		"no pass":           bring(order, desk, nil),
		"half a pass":       bring(order, desk, good[:len(good)/2]),
		"a stranger's word": bring(order, desk, pass(keys.Generate[keys.Operator]())),
		"another's pass":    bring(order, keys.Generate[keys.Reader](), good),
		"another order":     bring(other, desk, good),
	} {
		if err == nil {
			t.Errorf("it lets in %s", name)
		}
	}
	bearer := transport.NewIdentity(desk).Bearing(good)
	r, api := rescue.Reach(bearer, transport.TCP{}.Dial, c1), remote.Controller(bearer, transport.TCP{}.Dial, c1)
	defer r.Close()
	defer api.Close()
	if _, err := r.Evidence(t.Context(), "any", history.Lineage); err == nil || !strings.Contains(err.Error(), "does not let this key read") {
		t.Errorf("it asks for the evidence: %v", err)
	}
	if _, err := api.Status(t.Context(), new(pb.StatusRequest)); connect.CodeOf(err) != connect.CodePermissionDenied {
		t.Errorf("it asks for the status: %v", err)
	}
}
