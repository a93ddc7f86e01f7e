package mirror_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/query/api"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestFoldedChangesOutliveTheirBlocks(t *testing.T) {
	cluster := sample(t)
	m := follow(t, cluster, true)
	cluster.Certify()
	m.await(2, false)
	m.stop()
	first, second, last := unseen(cluster), unseen(cluster), cluster.Commit()
	last.Head.Certificate = cert.Ordered(last.Head.Header)
	log := keepOnDisk(t, cluster, true, first, second, last)
	cluster.Servers[6].Older.Store(new(api.Older(func(r *pb.CatchupRequest, head durable.Place) (reply *pb.CatchupReply, err error) {
		if r.GetRun() == nil {
			reply, err = log.Answer(r, head)
		}
		return reply, err
	})))
	recoverAfter(cluster, 2)
	own := cluster.Head.Header.Version()
	cluster.Certify()
	m.start()
	m.await(own+1, false)
	must.Eventually(t, func() error {
		h, err := m.PlanHistory(t.Context(), 0, 10)
		admits := slices.ContainsFunc(h.Missing, func(r *pb.VersionRange) bool { return r.First <= own && own <= r.Last })
		if err == nil && (len(h.Events) != 2 || h.Events[0].Version != own || h.Events[1].Version != own || !admits) {
			err = fmt.Errorf("the history has %d events, and lacks %v", len(h.Events), h.Missing)
		}
		return err
	})
}

func TestAnArchiveCrossesARecoveryFromABackupOlderThanTheRoster(t *testing.T) {
	cluster := sample(t)
	m, backup := follow(t, cluster, true), cluster.Head.View
	last, _ := cluster.Remove(7)
	cluster.Publish(last)
	cluster.Certify()
	m.await(cluster.Head.Header.Version(), false)
	cluster.Recover(must.Get(backup.Recover(cluster.Lineage.Roster().Raw)).At(backup.Version(), backup.Time()))
	own := cluster.Head.Header.Version()
	cluster.Certify()
	m.restartAt(own + 1)
	m.mustRead(1, own, own+1)
}

func TestLooseBlocksAreReadByThePlanOfTheirTime(t *testing.T) {
	for name, test := range map[string]struct {
		lost int
		want string
	}{
		"the change is kept": {0, "w:1-hub:1 "},
		"the change is lost": {1, ""},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := sample(t)
			m := follow(t, cluster, true)
			m.stop()
			cluster.Commit() // Nobody keeps this block.
			w, _ := cluster.Plan.Named("w")
			hub, _ := cluster.Plan.Named("hub")
			steps := []chain.Step{cluster.UnseenPortDown("hub", "1"), cluster.UnseenPortDown("hub", "2")}
			steps = append(steps, cluster.Commit(must.Get(cluster.Sign(cluster.Head.View.Plan(), &pb.PlanEdit{
				Unwire: []*pb.PlanPort{{Switch: uint32(w), Port: "1"}, {Switch: uint32(w), Port: "2"}},
				Wire:   []*pb.PlanLink{{A: uint32(w), APort: "1", B: uint32(hub), BPort: "2", Floor: 1}},
			})).Entry()))
			keepOnDisk(t, cluster, true, steps[:len(steps)-test.lost]...)
			cluster.Certify()
			m.start()
			m.await(6, false)
			must.Eventually(t, func() error {
				h, err := m.History(t.Context(), "w", "1", 5, 10)
				var got []byte
				for _, e := range h.Events {
					if e.StateUnknown {
						got = fmt.Appendf(got, "%s:%s-%s:%s ", e.Link.A, e.Link.APort, e.Link.B, e.Link.BPort)
					}
				}
				if err == nil && (string(got) != test.want || !slices.ContainsFunc(h.Missing, (*pb.VersionRange).GetBlocksOnly)) {
					err = fmt.Errorf("the history has %q, and lacks %v", got, h.Missing)
				}
				return err
			})
		})
	}
}

func TestALinksHistoryHasWhatARecoveryDidToIt(t *testing.T) {
	cluster := sample(t)
	m := follow(t, cluster, true)
	hub, _ := cluster.Plan.Named("hub")
	next := cluster.Plan.NextRoster()
	next.Terms = &pb.RecoveryTerms{LossUntil: math.MaxInt64, Revoked: [][]byte{cluster.Switches[hub].Public().Bytes()}}
	change, _ := cluster.Order(cluster.Head.View, next)
	cluster.Lineage = must.Get(cluster.Lineage.Follow(change))
	cluster.Head = cluster.Head.Enter(cluster.Lineage)
	own := cluster.Head.Header.Version()
	cluster.Certify()
	m.await(own+1, false)
	m.awaitGaps(0)
	if h := must.Get(m.History(t.Context(), "hub", "1", 0, 1)); h.Events[0].Version != own || !strings.Contains(h.Events[0].Link.Why, "revoked") {
		t.Errorf("its last event is %v", h.Events[0].Link)
	}
}
