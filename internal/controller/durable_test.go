package controller_test

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller"
	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/storage/store"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/lab/kit/memfs"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// slowDisk lingers before each sync, so that whatever does not wait for one overtakes it.
type slowDisk struct{ *memfs.FS }

type slowFile struct{ vfs.File }

func (d slowDisk) Edit(path string) (vfs.File, error) {
	f, err := d.FS.Edit(path)
	return slowFile{f}, err
}

func (f slowFile) Sync() error {
	time.Sleep(5 * time.Millisecond)
	return f.File.Sync()
}

// watched shows a replica's effects before the driver carries them out, and takes frequent checkpoints.
type watched struct {
	replica.Machine
	see   func(*replica.Effects)
	turns int
}

func (w *watched) Flush(now time.Time) replica.Effects {
	if w.turns++; w.turns%200 == 0 {
		w.Step(now, replica.CheckpointDue{})
	}
	effects := w.Machine.Flush(now)
	w.see(&effects)
	return effects
}

// A claim is something that leaves a controller, and what that says of some disks.
type claim struct {
	kind  string
	disks []string
	check func(durable.State) error
}

func holdsBlock(s durable.State, height uint64, hash ident.Hash) error {
	pool := durable.Pool{}
	for _, b := range s.Blocks {
		if err := pool.Add(b); err != nil {
			return err
		}
	}
	if _, whole := pool.Chain(&s.Head.Header, hash); !whole && s.Head.Header.Height < height {
		return fmt.Errorf("the blocks from %d to %d are not all there", s.Head.Header.Height, height)
	}
	return nil
}

func holdsLock(s durable.State, term, height uint64, hash ident.Hash) error {
	h, err := cert.ParseHeader(s.Lock.GetHeader())
	if err != nil || (cert.Mark{Epoch: h.Epoch, Term: term, Height: height}).After(h.Mark()) {
		return fmt.Errorf("the lock is at %+v, below block %d of term %d", h.Mark(), height, term)
	}
	return holdsBlock(s, height, hash)
}

func holdsVote(s durable.State, v *pb.Vote) error {
	switch {
	case s.Memory.Counter < v.Stamp.Counter:
		return fmt.Errorf("the counter is %d, below %d", s.Memory.Counter, v.Stamp.Counter)
	case v.Kind == cert.Prepare:
		return holdsBlock(s, v.Height, ident.Hash(v.Block))
	case v.Kind == cert.Commit:
		return holdsLock(s, v.Term, v.Height, ident.Hash(v.Block))
	case s.TermEnd == nil || s.TermEnd.Term+1 < v.Term:
		return fmt.Errorf("term %d has not begun", v.Term)
	}
	return nil
}

// claimsOf lists a controller's votes and handovers, and the versions that it gives receipts for.
func (c *cluster) claimsOf(name string, e *replica.Effects) (claims []claim) {
	for _, envelope := range e.Send {
		v := envelope.Message.GetVote()
		if h := envelope.Message.GetHandover(); h != nil {
			v = h.Vote
		}
		if v != nil && v.Kind != cert.Complaint {
			claims = append(claims, claim{v.Kind.String(), []string{name}, func(s durable.State) error { return holdsVote(s, v) }})
		}
	}
	for _, commit := range e.Commits {
		var voters []string
		for _, v := range commit.Head.Certificate.GetVotes() {
			voters = append(voters, c.Plan.Roster().Member(ident.Member(v.Member)).Name)
		}
		if h := commit.Head.Header; voters != nil && len(commit.Switches) > 0 {
			claims = append(claims, claim{"receipt", voters, func(s durable.State) error { return holdsLock(s, h.Term, h.Height, h.Hash()) }})
		}
	}
	return claims
}

// cutPower checks a claim against what a power cut at this moment would leave.
func (c *cluster) cutPower(cl claim, seed uint64) {
	var copies []*memfs.FS
	for _, name := range cl.disks {
		copies = append(copies, c.disks[name].Clone())
	}
	for i, name := range cl.disks {
		copies[i].Crash(seed)
		owner := store.Owner{Cluster: c.Plan.Cluster(), Member: c.Plan.Roster().Named(name).ID}
		state, err := store.Inspect(copies[i], c.config(name).DataDir, owner, func() (durable.Head, *cert.Lineage, error) {
			head, lineage := durable.Founding(c.Plan)
			return head, lineage, nil
		})
		if err == nil {
			err = cl.check(state)
		}
		if err != nil || state.Memory.Lost != "" {
			c.t.Errorf("a %s left before it was durable at %s: %v %s", cl.kind, name, err, state.Memory.GetLost())
		}
	}
}

// The real loop, log writer and store run on disks that lose unsynced data. Only a bare quorum is up,
// so that every block needs every vote.
func TestNothingLeavesBeforeItIsDurable(t *testing.T) {
	const each = 12
	c := newCluster(t, 4)
	running := c.without("c1")
	c.useFakeDisks(running...)
	var (
		cutting, mu sync.Mutex
		checked     = map[string]int{}
		seed        uint64
	)
	// rarest picks the claim of the kind that has been checked least, unless that is enough.
	rarest := func(claims []claim) (claim, uint64, bool) {
		mu.Lock()
		defer mu.Unlock()
		cl := slices.MinFunc(claims, func(a, b claim) int { return checked[a.kind] - checked[b.kind] })
		if checked[cl.kind] == each {
			return cl, 0, false
		}
		checked[cl.kind]++
		seed++
		return cl, seed, true
	}
	for _, name := range running {
		conf, parts := c.config(name), controller.Standard()
		parts.Disk = slowDisk{c.disks[name]}
		parts.Machine = func(now time.Time, config replica.Config, s durable.State) replica.Machine {
			return &watched{Machine: replica.New(now, config, s), see: func(e *replica.Effects) {
				claims := c.claimsOf(name, e)
				// One cut at a time leaves the others free to commit. But handovers are too few to pass any over.
				if handovers := slices.DeleteFunc(slices.Clone(claims), func(cl claim) bool { return cl.kind != cert.Handover.String() }); len(handovers) > 0 {
					claims = handovers
				} else if len(claims) > 0 && cutting.TryLock() {
					defer cutting.Unlock()
				} else {
					return
				}
				if cl, seed, ok := rarest(claims); ok {
					c.cutPower(cl, seed)
				}
			}}
		}
		c.Go(func(ctx context.Context) error {
			return controller.Run(ctx, conf, parts, slog.New(slog.DiscardHandler))
		})
	}
	c.StartSwitches()
	// Each cut copies whole disks, which can be slow, so only a lack of progress counts as a hang.
	for done, enough := uint64(0), false; !enough; {
		c.Until(func() error {
			mu.Lock()
			defer mu.Unlock()
			enough = min(checked[cert.Prepare.String()], checked[cert.Commit.String()], checked["receipt"]) == each && checked[cert.Handover.String()] > 0
			if !enough && seed == done {
				return fmt.Errorf("too few were checked: %v", checked)
			}
			done = seed
			return nil
		})
	}
}
