package cert_test

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// told returns what a chain's controllers tell a party that is in an epoch, once they have certified one more block.
func told(c *chain.Chain, epoch uint64) []*pb.EpochChange {
	return c.Lineage.News(epoch, c.Commit().Head.Certificate)
}

// supersede carries out an order that accepts any loss, and also ends rival histories.
func supersede(c *chain.Chain, rivals ...*cert.Lineage) {
	next := c.Head.View.Plan().NextRoster()
	next.Terms = &pb.RecoveryTerms{LossUntil: math.MaxInt64}
	change, _ := c.Order(c.Head.View, next, rivals...)
	c.Lineage = must.Get(c.Lineage.Follow(change))
	c.Head = c.Head.Enter(c.Lineage)
}

func TestAnOrderIsPassedOnAndTakenOnlyWithACertificateOfItsEpoch(t *testing.T) {
	c := chain.New(2, 1)
	founding, old := c.Lineage, c.Commit().Head
	c.Recover(old.View)
	for _, newest := range []*pb.Certificate{nil, old.Certificate} {
		if news := c.Lineage.News(1, newest); len(news) > 0 {
			t.Error("an order is passed on before its first block")
		}
	}
	if l, err := founding.Advance(0, c.Lineage.Since(1)); l != founding || err == nil {
		t.Errorf("an order is taken without a certificate: %v", err)
	}
	follower := must.Get(cert.ParseLineage(must.Get(founding.Advance(0, told(c, 1))).Bytes()))
	if l, err := founding.Advance(0, follower.News(1, nil)); err != nil || l.Roster().Hash != c.Lineage.Roster().Hash {
		t.Errorf("a follower with no block of its own cannot pass the order on: %v", err)
	}
	must.Get(follower.VerifyCommit(old.Certificate))

	// Later changes show an order too, even one that never began. The last is an order that has yet to.
	c.Recover(c.Head.View)
	c.Recover(c.Head.View)
	c.Remove(7)
	c.Recover(c.Head.View)
	for _, changes := range [][]*pb.EpochChange{c.Lineage.News(1, nil), c.Lineage.Since(1)} {
		if l, _ := founding.Advance(0, changes); l.Roster().Epoch != 5 {
			t.Errorf("%d changes lead to epoch %d, not 5", len(changes), l.Roster().Epoch)
		}
	}
	if _, err := founding.Advance(0, told(c, 2)); !errors.Is(err, cert.ErrGap) {
		t.Errorf("changes that start too late: %v", err)
	}
}

func TestOnlyAVersionThatAnOrderSkipsVoidsIt(t *testing.T) {
	c := chain.New(2, 1)
	founding, kept := c.Lineage, c.Commit().Head
	c.Lineage = c.Abandoned(kept.View)
	c.Head = kept.Enter(c.Lineage)
	start, news := c.Head.Header.Version(), told(c, 1)
	for seen, void := range map[uint64]bool{0: false, 1: false, 2: true, start - 1: true, start: false, start + 1: false} {
		if l, err := founding.Advance(seen, news); errors.Is(err, cert.ErrVoid) != void || (l == founding) != void {
			t.Errorf("after version %d: epoch %d, %v", seen, l.Roster().Epoch, err)
		}
	}
	supersede(c)
	if _, err := founding.Advance(2, told(c, 1)); err != nil {
		t.Errorf("once a later order has accepted the loss: %v", err)
	}
}

func TestNoVersionsNumberIsUsedTwice(t *testing.T) {
	const years = 30 * 365 * 24 * 3600
	c := chain.New(2, 1)
	founded := time.UnixMicro(c.Head.Header.Time)
	start := func(l *cert.Lineage, now time.Time) uint64 {
		next := new(pb.Roster)
		must.Pass(t, l.Order(next, 5, now))
		return next.Terms.Start
	}
	first := start(c.Lineage, founded)
	for range 2 {
		earlier := start(c.Lineage, founded.Add(time.Minute))
		if rival := start(c.Lineage, founded.Add(time.Hour)); rival < earlier+3600*100_000 {
			t.Errorf("an order that knows nothing of one from an hour before starts at %d, and that one at %d", rival, earlier)
		}
		c.Recover(c.Head.View)
	}
	for _, now := range []time.Time{{}, founded} {
		if next := start(c.Lineage, now); next < first+1000*years {
			t.Errorf("at %v an epoch starts at %d, after one that started at %d", now, next, first)
		}
	}
	c.Recover(c.Head.View.At(c.Head.View.Version(), founded.AddDate(1, 0, 0).UnixMicro()))
	if one, other := start(c.Lineage, founded), start(c.Lineage, founded.Add(time.Hour)); max(one, other)-min(one, other) < 3600*100_000 {
		t.Errorf("after an order from a clock that was a year ahead, drafts an hour apart start at %d and %d", one, other)
	}
	if last := start(c.Lineage, time.Date(2250, 1, 1, 0, 0, 0, 0, time.UTC)) + 1000*years; uint64(float64(last|1)) != last|1 {
		t.Errorf("version %d is not exact in JSON", last)
	}
	if c.Lineage.Order(new(pb.Roster), 5, time.Date(2260, 1, 1, 0, 0, 0, 0, time.UTC)) == nil {
		t.Error("a clock that is centuries ahead uses up the numbers")
	}
}

func TestNoOrderIsFollowedThatBreaksItsForm(t *testing.T) {
	c := chain.New(2, 1)
	kept := c.Commit().Head
	for name, alter := range map[string]func(*pb.Roster, *pb.Recovery){
		"":                         func(*pb.Roster, *pb.Recovery) {},
		"numbers on":               func(r *pb.Roster, o *pb.Recovery) { r.Terms.Start, o.Version = 2, 2 },
		"starts too high":          func(r *pb.Roster, o *pb.Recovery) { r.Terms.Start, o.Version = 1<<53, 1<<53 },
		"misstates its start":      func(_ *pb.Roster, o *pb.Recovery) { o.Version++ },
		"keeps more than it skips": func(r *pb.Roster, o *pb.Recovery) { r.Terms.Follows[0].Kept = o.Version },
		"names another roster":     func(r *pb.Roster, _ *pb.Recovery) { r.Terms.Follows[0].Roster = make([]byte, 32) },
		"uses up the epochs":       func(r *pb.Roster, _ *pb.Recovery) { r.Epoch, r.LastRecovery = 1<<40, 1<<40 },
		"has no terms":             func(r *pb.Roster, _ *pb.Recovery) { r.Terms = nil },
		"has other founders":       func(r *pb.Roster, _ *pb.Recovery) { r.Terms.Founders = nil },
		"is of the old format":     func(r *pb.Roster, _ *pb.Recovery) { r.Format = 0 },
		"has one signature":        func(_ *pb.Roster, o *pb.Recovery) { o.Signatures = o.Signatures[:1] },
	} {
		roster := kept.View.Plan().NextRoster()
		change, _ := c.Order(kept.View, roster)
		order := change.GetRecovery()
		alter(roster, order)
		change.Roster = must.Get(roster.MarshalVT())
		for i, s := range order.Signatures {
			s.Signature = c.Operators[i].Sign(keys.Recovery, c.Plan.Cluster(), cert.RecoveryDigest(ident.Sum(change.Roster), order))
		}
		if _, err := c.Lineage.Follow(change); (err == nil) != (name == "") {
			t.Errorf("an order that %s: %v", name, err)
		}
	}
}

// One history changed its members three times. The other was recovered from an old backup, by operators who knew nothing of that.
func TestAFollowerCrossesFromARivalHistoryOnlyToAnOrderThatNamesIt(t *testing.T) {
	c := chain.New(2, 1)
	backup := c.Commit().Head
	rival := *c
	lost := rival.Next(1, 1).Head
	var followers []*cert.Lineage
	for _, member := range []ident.Member{7, 6, 5} {
		rival.Remove(member)
		followers = append(followers, rival.Lineage)
	}
	c.Recover(backup.View)
	unaware := *c
	for range 4 {
		unaware.Recover(unaware.Head.View)
	}
	followers = append(followers, c.Lineage, c.Lineage.Until(1))
	supersede(c, rival.Lineage)

	for i, l := range followers {
		epoch := l.Roster().Epoch
		if next, _ := l.Advance(0, told(&unaware, epoch)); i < 3 && next != l {
			t.Errorf("from epoch %d it follows an order that does not name its roster", epoch)
		}
		next, err := l.Advance(lost.Header.Version(), told(c, epoch))
		if err != nil || next.Roster().Hash != c.Lineage.Roster().Hash || next.Roster().Epoch != 5 {
			t.Fatalf("from epoch %d it gets to epoch %d: %v", epoch, next.Roster().Epoch, err)
		}
		next = must.Get(cert.ParseLineage(next.Bytes()))
		must.Get(next.VerifyCommit(c.Head.Certificate))
		must.Get(next.VerifyCommit(backup.Certificate))
		if _, err := next.VerifyCommit(lost.Certificate); err == nil || !next.GivenUp(lost.Header) {
			t.Errorf("from epoch %d it still takes a version of the rival history", epoch)
		}
		if joined, err := l.Join(c.Lineage); err != nil || joined.Roster().Hash != next.Roster().Hash {
			t.Errorf("from epoch %d it cannot take the trust file: %v", epoch, err)
		}
	}
}

// Otherwise operators who have been removed could take every follower back.
func TestOnlyAFollowersOwnOperatorsSupersedeItsHistory(t *testing.T) {
	c := chain.New(2, 1)
	rival, successors := *c, []keys.Private[keys.Operator]{keys.Generate[keys.Operator](), keys.Generate[keys.Operator]()}
	roster := c.Plan.NextRoster()
	roster.Operators = [][]byte{successors[0].Public().Bytes(), successors[1].Public().Bytes()}
	rival.Commit(must.Get(c.Sign(c.Plan, &pb.PlanEdit{Roster: must.Get(roster.MarshalVT())})).Entry())
	rival.NextEpoch()
	for _, signers := range [][]keys.Private[keys.Operator]{nil, successors} {
		fork, cluster := *c, *c.Cluster
		fork.Cluster, cluster.Operators = &cluster, slices.Concat(c.Operators, signers)
		supersede(&fork, rival.Lineage)
		if _, err := rival.Lineage.Advance(0, told(&fork, 2)); (err == nil) != (signers != nil) {
			t.Errorf("with %d of its own operators: %v", len(signers), err)
		}
	}
}

func FuzzAdvance(f *testing.F) {
	c := chain.New(2, 1)
	founding := c.Lineage
	c.Remove(7)
	c.Recover(c.Head.View)
	f.Add(must.Get(proto.Marshal(&pb.EpochNews{Changes: told(c, 1)})))
	f.Fuzz(func(t *testing.T, raw []byte) {
		var news pb.EpochNews
		if news.UnmarshalVT(raw) != nil {
			return
		}
		l, _ := founding.Advance(0, news.Changes)
		if known := c.Lineage.At(l.Roster().Epoch); known == nil || known.Hash != l.Roster().Hash {
			t.Errorf("it leads to another roster for epoch %d", l.Roster().Epoch)
		}
	})
}
