package durable_test

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func founded(c *chain.Chain) durable.State {
	head, lineage := durable.Founding(c.Plan)
	return durable.State{Head: head, Lineage: lineage, Memory: &pb.Memory{Incarnation: lineage.Roster().Member(1).FirstIncarnation}}
}

func summary(s durable.State) []any {
	return []any{s.Head.Header, s.Head.View.Root(), s.Head.View.Version(), s.Lineage.Roster().Epoch, s.Memory.Counter, s.TermEnd, s.Lock, s.Prepared, s.Blocks}
}

func TestFoldGivesOneStateHoweverItIsSplit(t *testing.T) {
	c := chain.New(4, 1)
	records := c.Records(1, c.Next(3, 2))
	fork := c.Head
	records = append(records, c.Records(1, c.Next(1, 1))[:2]...) // prepared, and then its rival wins
	c.Head, c.Term = fork, 2
	records = append(records, &pb.Record{Kind: &pb.Record_TermEnd{TermEnd: &pb.TermEnd{Epoch: fork.Header.Epoch, Term: 1}}})
	records = append(records, c.Records(1, c.Next(2, 2))...)
	last, change := c.Remove(7)
	records = append(records, c.Records(1, last)[:4]...)
	records = append(records, &pb.Record{Kind: &pb.Record_Epoch{Epoch: change}})
	final := c.Next(2, 2)
	records = append(records, c.Records(1, final)...)
	locked := c.Next(1, 1)
	records = append(records, c.Records(1, locked)[:3]...)

	want := must.Get(durable.Fold(founded(c), records))
	if want.Head.Header != final.Head.Header || want.Lock != locked.Lock || want.TermEnd != nil ||
		!slices.Equal(want.Blocks, []*pb.Block{locked.Block}) || want.Prepared.Height != locked.Head.Header.Height ||
		want.Memory.Counter != want.Prepared.Stamp.Counter {
		t.Fatalf("got %v", summary(want))
	}
	for i := range records {
		half := must.Get(durable.Fold(founded(c), records[:i]))
		for _, rest := range [][]*pb.Record{records[i:], records} {
			if got := must.Get(durable.Fold(half, rest)); !reflect.DeepEqual(summary(got), summary(want)) {
				t.Fatalf("split at %d: got %v", i, summary(got))
			}
		}
	}
}

func TestCommitAcrossAGapIsOnlyALock(t *testing.T) {
	c := chain.New(4, 1)
	first, missing, third := c.Next(1, 1), c.Next(1, 1), c.Next(1, 1)
	s := must.Get(durable.Fold(founded(c), slices.Concat(c.Records(1, first), c.Records(1, third))))
	if s.Head.Header != first.Head.Header || s.Lock != third.Head.Certificate || len(s.Blocks) != 1 {
		t.Fatalf("got %v", summary(s))
	}
	if s = must.Get(durable.Fold(s, c.Records(1, missing)[:1])); s.Head.View.Root() != third.Head.Header.Root || len(s.Blocks) != 0 {
		t.Fatalf("with the gap filled: %v", summary(s))
	}
}

func TestNewIncarnationCountsAfresh(t *testing.T) {
	c := chain.New(4, 1)
	step := c.Next(1, 1)
	records := append(c.Records(1, step),
		&pb.Record{Kind: &pb.Record_Memory{Memory: &pb.Memory{Incarnation: 99}}},
		&pb.Record{Kind: &pb.Record_Vote{Vote: c.Vote(1, cert.Commit, &step.Head.Header)}})
	if m := must.Get(durable.Fold(founded(c), records)).Memory; m.Incarnation != 99 || m.Counter != 0 {
		t.Fatalf("got %v", m)
	}
}

func FuzzFold(f *testing.F) {
	c := chain.New(4, 1)
	step, change := c.Remove(7)
	records := append(c.Records(1, step), &pb.Record{Kind: &pb.Record_Epoch{Epoch: change}})
	for i := range records {
		f.Add(must.Get((&pb.SnapshotManifest{Records: records[:i+1]}).MarshalVT()))
	}
	base := founded(c)
	f.Fuzz(func(t *testing.T, raw []byte) {
		var list pb.SnapshotManifest
		if list.UnmarshalVT(raw) != nil {
			return
		}
		if s, err := durable.Fold(base, list.Records); err == nil && s.Head.View.Root() != s.Head.Header.Root {
			t.Fatal("the head's view is not that of its header")
		}
	})
}

func TestANewIncarnationRemembersNoVoteOfTheOld(t *testing.T) {
	c := chain.New(4, 1)
	prepared := c.Records(1, c.Next(1, 1))[:2]
	rejoined := &pb.Record{Kind: &pb.Record_Memory{Memory: &pb.Memory{Incarnation: 9}}}
	for _, records := range [][]*pb.Record{{prepared[1], rejoined}, {rejoined, prepared[1]}} {
		if vote := must.Get(durable.Fold(founded(c), records)).Prepared; vote != nil {
			t.Errorf("it would send again %v", vote)
		}
	}
}

// An empty rival of another term has the recovered root, and another time.
func TestAnAnchorHasItsOwnTimeWhateverBlockLedToIt(t *testing.T) {
	c := chain.New(4, 1)
	parent := c.Next(1, 1).Head
	rival := c.Pause(time.Second)
	c.Head, c.Term = parent, 2
	c.Recover(c.Commit().Head.View)
	entered := durable.PoolOf([]*pb.Block{rival.Block}).Enter(parent, c.Lineage)
	if entered.Header != c.Head.Header || entered.View.Time() != entered.Header.Time {
		t.Errorf("a view of time %d has the header %+v", entered.View.Time(), entered.Header)
	}
}
