package controller_test

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cairn-sdn/cairn/internal/controller/mesh"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// orderedHistory signs an order in which a sixth member takes the place of c4 and c5, at c4's address.
func (c *cluster) orderedHistory() *chain.Chain {
	signers, key := *c.Cluster, keys.Generate[keys.Controller]()
	signers.Controllers = append(slices.Clone(signers.Controllers), key)
	history, roster := chain.Of(&signers), c.Plan.NextRoster()
	member := bootstrap.Member{Controller: bootstrap.Local(6)[5], Key: key.Public(), Incarnation: 1}
	member.PeerAddress = roster.Members[3].PeerAddress
	roster.Members = append(roster.Members[:3], member.Wire(6))
	change, _ := history.Order(history.Head.View, roster)
	history.Lineage = must.Get(history.Lineage.Follow(change))
	history.Head = history.Head.Enter(history.Lineage)
	return history
}

// herald stands in for a member that only tells of a history, to those who ask and to those that it calls. It counts the tellings.
func (c *cluster) herald(id ident.Member, history *chain.Chain, newest *pb.Certificate, calls *cert.Roster) *atomic.Int32 {
	told := new(atomic.Int32)
	m := mesh.New(mesh.Config{
		Self: id, Identity: transport.NewIdentity(history.Signer(id).Key), Dial: transport.TCP{}.Dial, Log: slog.New(slog.DiscardHandler),
		Offence: func(string, error) {}, Lineage: func() *cert.Lineage { return history.Lineage },
		Newest: func() *pb.Certificate { told.Add(1); return newest }, Introduced: func(*pb.EpochChange) {},
	}, calls)
	m.Serve(must.Get(transport.TCP{}.Listen(history.Lineage.Roster().Member(id).PeerAddress)))
	c.t.Cleanup(m.Close)
	return told
}

func TestNoAnswerWithAnAbandonedOrderStopsAController(t *testing.T) {
	c := newCluster(t, 5)
	told := c.herald(1, c.orderedHistory(), nil, new(cert.Roster))
	c.start("c5")
	s := c.AwaitStatus("c5", func(s *pb.ServerStatus) bool { return told.Load() > 2 || s.Epoch > 1 })
	if s.Epoch != 1 {
		t.Errorf("it is %s in epoch %d", s.Phase, s.Epoch)
	}
}

func TestNoStrangerWithAnAbandonedOrderLeadsAnEmptyControllerOff(t *testing.T) {
	c := newCluster(t, 5)
	history := c.orderedHistory()
	c.start("c1")
	c.herald(6, history, nil, history.Lineage.Roster())
	s := c.AwaitStatus("c1", func(s *pb.ServerStatus) bool {
		return s.Epoch > 1 || strings.Contains(s.String(), "not that of a controller")
	})
	if s.Epoch != 1 {
		t.Errorf("it is %s in epoch %d", s.Phase, s.Epoch)
	}
}

// Nobody calls a controller that was removed.
func TestARemovedControllerAsksThoseThatItKnows(t *testing.T) {
	for name, goOn := range map[string]func(*chain.Chain){
		"the epoch has a block":     func(*chain.Chain) {},
		"another recovery followed": func(h *chain.Chain) { h.Recover(h.Head.View) },
		"a change of members followed": func(h *chain.Chain) {
			p := h.Head.View.Plan()
			roster := p.NextRoster()
			roster.Members[1].ApiAddress = "c2.example:7000"
			h.Commit(must.Get(h.Sign(p, &pb.PlanEdit{Roster: must.Get(roster.MarshalVT())})).Entry())
			h.NextEpoch()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 5)
			history := c.orderedHistory()
			goOn(history)
			c.herald(1, history, history.Commit().Head.Certificate, new(cert.Roster))
			c.start("c5")
			c.Until(func() error {
				if got := c.config("c5").Lineage.Roster().Epoch; got != history.Lineage.Roster().Epoch {
					return fmt.Errorf("its trust file is of epoch %d", got)
				}
				return nil
			})
		})
	}
}
