package durable

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Fold returns the state after the records, which are the controller's own: it
// checks no signature but those of a change of epoch. Committed blocks are
// applied to Head; a commit whose chain is incomplete only counts as a lock.
// Records that the state already holds change nothing.
func Fold(base State, records []*pb.Record) (State, error) {
	f := folder{State: State{Head: base.Head, Lineage: base.Lineage, Memory: &pb.Memory{}}, pool: Pool{}}
	for _, r := range slices.Concat(base.Records(), records) {
		if err := f.add(r); err != nil {
			return State{}, err
		}
	}
	if err := f.settle(); err != nil {
		return State{}, err
	}
	f.Blocks = f.pool.above(&f.Head.Header)
	return f.State, nil
}

type folder struct {
	State
	lockMark cert.Mark
	pool     Pool
	commits  []Head // without their views
}

func (f *folder) epoch() uint64 { return f.Lineage.Roster().Epoch }

func (f *folder) add(r *pb.Record) error {
	switch k := r.GetKind().(type) {
	case *pb.Record_Block:
		return f.pool.Add(k.Block)
	case *pb.Record_Lock:
		return f.certificate(k.Lock)
	case *pb.Record_Commit:
		return f.certificate(k.Commit)
	case *pb.Record_Epoch:
		return f.change(k.Epoch)
	case *pb.Record_Vote:
		f.vote(k.Vote)
	case *pb.Record_TermEnd:
		if t := k.TermEnd; t.GetEpoch() == f.epoch() && t.GetTerm() >= f.TermEnd.GetTerm() {
			f.TermEnd = t
		}
	case *pb.Record_Memory:
		m := &pb.Memory{
			Incarnation: k.Memory.GetIncarnation(), Counter: k.Memory.GetCounter(), Lost: k.Memory.GetLost(),
			Witnessed: k.Memory.GetWitnessed(), Fork: cmp.Or(k.Memory.GetFork(), f.Memory.Fork), Beginning: k.Memory.GetBeginning(),
			Host: k.Memory.GetHost(), Alias: k.Memory.GetAlias(),
		}
		if len(m.Beginning) == 0 {
			m.Beginning = f.Memory.Beginning
		}
		if m.Incarnation == f.Memory.Incarnation {
			m.Counter, m.Host = max(m.Counter, f.Memory.Counter), cmp.Or(m.Host, f.Memory.Host)
		} else {
			f.Prepared = nil
		}
		f.Memory = m
	default:
		return errors.New("a record is of a kind that this release does not know")
	}
	return nil
}

func (f *folder) vote(v *pb.Vote) {
	if v.GetStamp().GetIncarnation() != f.Memory.Incarnation {
		return
	}
	f.Memory.Counter = max(f.Memory.Counter, v.GetStamp().GetCounter())
	mark := func(v *pb.Vote) cert.Mark { return cert.Mark{Term: v.GetTerm(), Height: v.GetHeight()} }
	if v.GetKind() == cert.Prepare && v.Epoch == f.epoch() && !mark(f.Prepared).After(mark(v)) {
		f.Prepared = v
	}
}

func (f *folder) certificate(c *pb.Certificate) error {
	h, err := cert.ParseHeader(c.GetHeader())
	if err != nil {
		return err
	}
	if c.Kind == cert.Commit {
		f.commits = append(f.commits, Head{Header: h, Certificate: c})
	}
	if order := h.Mark().Compare(f.lockMark); h.Epoch == f.epoch() && (order > 0 || order == 0 && c.Kind == cert.Commit) {
		f.Lock, f.lockMark = c, h.Mark()
	}
	return nil
}

func (f *folder) change(c *pb.EpochChange) error {
	next, err := cert.ParseRoster(f.Lineage.Cluster(), c.GetRoster())
	if err != nil || next.Epoch <= f.epoch() {
		return err
	}
	if c.GetCertificate() != nil {
		if err := f.certificate(c.GetCertificate()); err != nil {
			return err
		}
	}
	if err := f.settle(); err != nil {
		return err
	}
	if f.Lineage, err = f.Lineage.Follow(c); err != nil {
		return err
	}
	f.TermEnd, f.Lock, f.Prepared, f.lockMark = nil, nil, nil, cert.Mark{}
	return f.settle()
}

// settle moves Head to the highest commit that the stored blocks reach, in one
// replay for each epoch.
func (f *folder) settle() error {
	slices.SortStableFunc(f.commits, func(a, b Head) int { return Compare(&b.Header, &a.Header) })
	for {
		if err := f.replay(); err != nil {
			return err
		}
		before := f.Head.Header.Epoch
		if f.Head = f.pool.Enter(f.Head, f.Lineage); f.Head.Header.Epoch == before {
			return nil
		}
	}
}

func (f *folder) replay() error {
	detached := map[ident.Hash]bool{} // keeps a gap below many commits from costing a walk for each
	for _, c := range f.commits {
		hash := ident.Sum(c.Certificate.Header)
		if c.Header.Epoch != f.Head.Header.Epoch || c.Header.Height <= f.Head.Header.Height || detached[hash] {
			continue
		}
		chain, whole := f.pool.Chain(&f.Head.Header, hash)
		if !whole {
			for _, b := range chain {
				detached[ident.Sum(b.Header)] = true
			}
			continue
		}
		var err error
		if c.View, err = view.Replay(f.Head.View, chain); err != nil {
			return fmt.Errorf("replay blocks %d to %d: %w", f.Head.Header.Height+1, c.Header.Height, err)
		}
		f.Head = c
		break
	}
	return nil
}
