package agent_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/decision"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// tally is an Installer that counts the flows which it is given.
type tally struct{ atomic.Int64 }

func (*tally) Choose(c *pb.RuleChange) (set, remove []*pb.Flow) { return c.Set, c.Remove }
func (t *tally) Install(set, _ []*pb.Flow)                      { t.Add(int64(len(set))) }

func (b *box) Problem(_ agent.Controller, err error) {
	if errors.Is(err, decision.ErrUncertified) {
		b.lied.Store(true)
	}
}

func TestSwitchThatReachesNoControllerBootsAndTakesOnlySealedDecisions(t *testing.T) {
	const far = 2
	r, installed := newRing(t, 5, 1, 100), new(tally)
	r.boxes[far].installer = installed
	for i, b := range r.boxes {
		if i > 0 {
			b.uplink = func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed }
		}
		b.start()
	}
	must.Await(t, "its flows are in the view", func() bool { return r.View().Stream(far).Flows == 100 })

	must.Await(t, "it refuses a decision of two controllers", func() bool {
		r.decide(far, 1, 2)
		return r.boxes[far].lied.Load()
	})
	must.Await(t, "it takes one of three", func() bool {
		r.decide(far, 4096, 3)
		return installed.Load() > 0
	})
	if got := installed.Load(); got%4096 != 0 {
		t.Fatalf("it has installed %d flows", got)
	}
}

func (r *ring) decide(sw ident.Switch, rules, signers int) {
	change := &pb.RuleChange{Boot: r.View().Position(sw).Boot}
	for i := range rules {
		change.Set = append(change.Set, flow(i, "+1"))
	}
	r.seal(sw, change, signers)
}

func (r *ring) seal(sw ident.Switch, change *pb.RuleChange, signers int) {
	set, version := decision.NewSet(map[ident.Switch]*pb.RuleChange{sw: change}), r.View().Version()
	seal := decision.Sign(r.Signer(1), 1, version, set.Root())
	for id := range ident.Member(signers - 1) {
		seal.Signatures = append(seal.Signatures, decision.Sign(r.Signer(id+2), 1, version, set.Root()).Signatures...)
	}
	for _, g := range r.Gateways {
		g.Decide(sw, version, func() *pb.Decision { return set.Prove(sw, seal) })
	}
}
