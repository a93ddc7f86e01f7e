package home

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/view"
	vt "github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func signWrites(a *vt.Application, count, operations int) (list []*evidence.Entry) {
	for range count {
		list = append(list, a.Sign(slices.Repeat([]*pb.Operation{vt.Remove("x")}, operations)...))
	}
	return list
}

func TestWritesGoInOrderBehindReports(t *testing.T) {
	b := newBench(t, 2)
	a := b.net.Grant(&pb.PlanGrant{Name: "a"})
	b.Jump(b.net.View)
	rival := *a
	w, r := signWrites(a, 4, 1), reports(b.net.S[0], 1, 1)
	b.submit(w[3], w[1], w[0], w[0], r[0])
	b.want(r[0], w[0], w[1])
	b.commit(r[0], rival.Sign())
	b.Passed(w[:2])
	b.want(w[1])
	b.Sweep(b.now + abandonAfter + time.Second)
	if b.commit(w[1]); b.Len() != 0 || b.writers.length != 0 {
		t.Errorf("%d entries are left", b.Len())
	}
}

func TestAForgedOrRevokedWriteIsDropped(t *testing.T) {
	b := newBench(t, 2)
	a, other := b.net.Grant(&pb.PlanGrant{Name: "a"}), b.net.Grant(&pb.PlanGrant{Name: "b"})
	b.Jump(b.net.View)
	forger := *a
	forger.Secret = other.Secret
	b.submit(forger.Sign())
	b.want()
	b.submit(a.Sign())
	b.commit(b.net.Change(&pb.PlanEdit{Grants: []*pb.PlanGrant{{Name: "a", Revoked: true}}}))
	b.want()
	if got := b.Refusals(); len(got) != 2 || !errors.Is(got[0].Err, view.ErrForged) || !errors.Is(got[1].Err, view.ErrNotEnrolled) || b.Len() != 0 {
		t.Errorf("refused %v, and %d are left", got, b.Len())
	}
}

func TestAFloodOfWritesLeavesRoomForReportsAndOtherApplications(t *testing.T) {
	b := newBench(t, 2)
	thief, honest := b.net.Grant(&pb.PlanGrant{Name: "a", Rate: 1_000_000}), b.net.Grant(&pb.PlanGrant{Name: "b"})
	b.Jump(b.net.View)
	flood := signWrites(thief, 60, evidence.MaxOperations)
	if !slices.ContainsFunc(flood, func(e *evidence.Entry) bool { return errors.Is(b.Submit(b.now, e), ErrFull) }) {
		t.Error("the home took the whole flood")
	}
	sent := 0
	for batch := b.batch(); batch != nil; batch = b.batch() {
		sent += len(batch)
	}
	if length := evidence.Work(sent) * lanes.Length(flood[0]); length == 0 || length > lanes.BlockLength/3 {
		t.Errorf("the flood takes %d of the lane", length)
	}
	w, r := honest.Sign(), b.net.S[0].Report()
	b.submit(w, r)
	b.want(r, w)
}

func TestAnApplicationGetsItsRateOnceFromAllHomes(t *testing.T) {
	const rate, seconds = 200, 5
	one := newBench(t, 2)
	a := one.net.Grant(&pb.PlanGrant{Name: "a", Rate: rate})
	homes := []*bench{one, {Home: New(one.net.View, new(view.Memo), 2), net: one.net, tb: t}}
	all := signWrites(a, 1000, 10)
	for step := range seconds * 50 {
		b := homes[step%2]
		b.now = time.Duration(step) * 20 * time.Millisecond
		b.Sweep(b.now)
		b.Commit(b.net.View, nil)
		b.submit(all[b.net.View.Writer(a.ID).Position:][:10]...)
		b.commit(b.batch()...)
	}
	if got := one.net.View.Writer(a.ID).Operations; got < rate*seconds*9/10 || got > rate*seconds*11/10 {
		t.Errorf("%d operations were saved in %d s at a rate of %d", got, seconds, rate)
	}
}

func TestPaddedWritesUseUpTheRate(t *testing.T) {
	b := newBench(t, 2)
	a := b.net.Grant(&pb.PlanGrant{Name: "a"})
	b.Jump(b.net.View)
	for range 40 {
		b.submit(a.Sign(vt.Remove(strings.Repeat("x", 32_000))))
	}
	for step := range 50 {
		b.Sweep(time.Duration(step) * 20 * time.Millisecond)
		b.commit(b.batch()...)
	}
	if got := b.net.View.Writer(a.ID).Position; got < 7 || got > 11 {
		t.Errorf("%d of the largest writes were saved in a second", got)
	}
}

func TestABacklogOfReportsLeavesWritesASmallShare(t *testing.T) {
	b := newBench(t, 20)
	a := b.net.Grant(&pb.PlanGrant{Name: "a"})
	b.Jump(b.net.View)
	b.submit(signWrites(a, 100, 1)...)
	for _, s := range b.net.S {
		b.submit(reports(s, 50, 1)...)
	}
	for b.verifier.waiting.len() > 0 {
		b.now += tick
		job, _ := b.Next(b.now, tick)
		job.Run()
		b.Done(job)
	}
	var all, written evidence.Work
	for range 40 {
		entries, length := b.Fill(400)
		for _, e := range entries {
			if e.Write != nil {
				written += lanes.Length(e)
			}
		}
		all += length
	}
	if b.turns.len() == 0 || written < all/40 || written > all/25 || b.Writes() != 100 {
		t.Errorf("writes had %d of %d, and %d switches still wait", written, all, b.turns.len())
	}
}
