package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// newest stands for the highest version that there is.
	newest = math.MaxUint64
	// A rebuilt version may be a whole copy of the view, so few are kept, and not for long.
	keptVersions = 2
	keptFor      = time.Minute
	// replayLot is in bytes of blocks.
	replayLot = 32 << 20
)

var errGivenUp = fmt.Errorf("%w, but only one of that number that a recovery gave up", ErrMissing)

// past holds the versions that were rebuilt last.
type past struct {
	// rebuilding lets one version be rebuilt at a time.
	rebuilding *semaphore.Weighted

	mu   sync.Mutex
	kept []*versions.Version
	// furthest is where the last replay got to from the view in base, even if its asker left. So asking
	// again makes headway, however long a stretch takes.
	furthest durable.Head
	base     file
	expiry   *time.Timer
}

func (p *past) find(l *cert.Lineage, number uint64) *versions.Version {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, v := range p.kept {
		if v.View.Version() == number && !l.GivenUp(v.Header) {
			p.expiry.Reset(keptFor)
			return v
		}
	}
	return nil
}

func (p *past) keep(v *versions.Version) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.kept = append([]*versions.Version{v}, p.kept[:min(len(p.kept), keptVersions-1)]...)
	p.renew()
}

// resume returns where to go on from, in place of a view, on the way to a version.
func (p *past) resume(base file, number uint64) (durable.Head, bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.furthest, p.base == base && p.furthest.Header.Version() <= number
}

func (p *past) reach(base file, head durable.Head) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.base, p.furthest = base, head
	p.renew()
}

// renew needs the lock.
func (p *past) renew() {
	if p.expiry != nil {
		p.expiry.Stop()
	}
	p.expiry = time.AfterFunc(keptFor, p.forget)
}

func (p *past) forget() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.kept, p.furthest, p.base = nil, durable.Head{}, file{}
}

// Version returns a past version, with the proof that it is final. Unless it was asked for lately,
// that takes a read of one view and a replay of up to one stretch of the log, which end with ctx.
func (a *Archive) Version(ctx context.Context, l *cert.Lineage, number uint64) (*versions.Version, error) {
	p := &a.past
	if v := p.find(l, number); v != nil {
		return v, nil
	}
	if err := p.rebuilding.Acquire(ctx, 1); err != nil {
		return nil, fmt.Errorf("version %d waited for others to be rebuilt: %w", number, err)
	}
	defer p.rebuilding.Release(1)
	if v := p.find(l, number); v != nil {
		return v, nil
	}
	v, err := a.rebuild(ctx, l, number)
	if err != nil {
		return nil, fmt.Errorf("version %d: %w", number, err)
	}
	p.keep(v)
	return v, nil
}

func (a *Archive) rebuild(ctx context.Context, l *cert.Lineage, number uint64) (*versions.Version, error) {
	files, err := a.flushed()
	if err != nil {
		return nil, err
	}
	c, in, err := a.findFrame(files, number)
	if err != nil && !errors.Is(err, ErrMissing) {
		return nil, err
	}
	b, found := c.find(number)
	if !found || l.GivenUp(b.header) {
		v, err := a.savedView(files, l, number)
		if found && errors.Is(err, ErrMissing) {
			err = errGivenUp
		}
		return v, err
	}
	head, err := a.headAt(ctx, files[:in+1], number)
	if err != nil {
		return nil, err
	}
	if versionOf(head) != (rootedVersion{number, b.header.Root}) {
		return nil, ErrMissing
	}
	return &versions.Version{View: head.View, Header: b.header, Block: b.Block, Proof: b.proof()}, nil
}

// headAt returns a version, or the last before it that the files lead to.
func (a *Archive) headAt(ctx context.Context, files []file, number uint64) (durable.Head, error) {
	for i, f := range slices.Backward(files) {
		if f.kind != viewKind || f.version > number {
			continue
		}
		head, resumed := a.past.resume(f, number)
		if !resumed {
			var err error
			if head, i, err = a.newestView(files[:i+1], number); err != nil {
				return head, err
			}
		}
		head, _, err := a.replay(ctx, head, fromView(files, i), number)
		a.past.reach(files[i], head)
		return head, err
	}
	return durable.Head{}, ErrMissing
}

// fromView returns the files that may have blocks after the view with that index. A run that filled the gap before it may go on past it.
func fromView(files []file, view int) []file {
	for view > 0 && files[view-1].part != 0 && files[view-1].kind != viewKind {
		view--
	}
	return files[view:]
}

// savedView returns a version that has no block here: one that the mirror leapt to, or that a recovery made.
func (a *Archive) savedView(files []file, l *cert.Lineage, number uint64) (*versions.Version, error) {
	head, _, err := a.newestView(slices.DeleteFunc(slices.Clone(files), func(f file) bool { return f.version != number }), number)
	if err != nil {
		return nil, err
	}
	if l.GivenUp(head.Header) {
		return nil, errGivenUp
	}
	if head.Header.Version() != number {
		return nil, ErrMissing
	}
	if v := versions.Of(head, l); v != nil {
		return v, nil
	}
	// A view that was mended has no certificate of its own if its block lay within a run. The next block proves it.
	next, err := a.childOf(files, head.Header)
	if err != nil {
		return nil, err
	}
	proof := next.proof()
	proof.Ancestors = append(proof.Ancestors, head.Header.Bytes())
	return &versions.Version{View: head.View, Header: head.Header, Proof: proof}, nil
}

// childOf returns the block after a header, from a log or from loose blocks.
func (a *Archive) childOf(files []file, parent cert.Header) (child block, _ error) {
	number, hash := parent.Version(), parent.Hash()
	for _, f := range slices.Backward(files) {
		if f.kind != logKind && f.kind != looseKind || f.version > number {
			continue
		}
		err := a.readLog(f, func(r logReader) error {
			for _, f := range r.frames {
				if f.First > number+1 || f.Last < number { // A block that closes an epoch has its parent's version.
					continue
				}
				c, err := r.content(f)
				if i := slices.IndexFunc(c.blocks, func(b block) bool { return b.header.Parent == hash }); i >= 0 {
					child = c.blocks[i]
				} else if err := unlessDamaged(err); err != nil {
					return err
				}
			}
			return nil
		})
		if child.Block != nil || err != nil {
			return child, err
		}
	}
	return child, ErrMissing
}

// findFrame returns the frame with the block of that number, and the index of its file. After a recovery two
// files may have one, and the later is right.
func (a *Archive) findFrame(files []file, number uint64) (c content, in int, err error) {
	for in, f := range slices.Backward(files) {
		if f.kind != logKind || f.version >= number {
			continue
		}
		err := a.readLog(f, func(r logReader) (err error) {
			if i := slices.IndexFunc(r.frames, func(f frame) bool { return f.First <= number && number <= f.Last }); i >= 0 {
				c, err = r.content(r.frames[i])
			}
			return unlessDamaged(err)
		})
		if _, found := c.find(number); found || err != nil {
			return c, in, err
		}
	}
	return content{}, 0, ErrMissing
}

// newestView loads the last undamaged view that is not past a version, and returns its index too.
func (a *Archive) newestView(files []file, limit uint64) (durable.Head, int, error) {
	for i, f := range slices.Backward(files) {
		if f.kind == viewKind && f.version <= limit {
			if s, err := a.loadView(f); !errors.Is(err, snapshot.ErrDamaged) {
				return s.Head, i, err
			}
		}
	}
	return durable.Head{}, 0, ErrMissing
}

// replay applies the blocks in the logs that follow on from head, up to a version. It also returns
// how many bytes it read. After an error it returns the last version that it had applied.
func (a *Archive) replay(ctx context.Context, head durable.Head, files []file, limit uint64) (_ durable.Head, size int64, _ error) {
	p := replayer{head: head, applied: head, limit: limit}
	for _, f := range files {
		if f.kind != logKind {
			continue
		}
		err := a.readLog(f, func(r logReader) error {
			for _, f := range r.frames {
				if have := p.head.Header.Version(); f.First > have+1 || have == limit {
					break
				} else if f.Last < have {
					continue
				}
				c, err := r.content(f)
				if err = cmp.Or(ctx.Err(), err); err == nil {
					err = p.add(c.blocks)
				}
				if size += int64(f.BodySize); unlessDamaged(err) != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return p.applied, size, err
		}
	}
	err := p.apply()
	return p.applied, size, err
}

// replayer applies many blocks at a time, since the tree is hashed after each lot.
type replayer struct {
	// head has the header of the last block added, but the view from before those that are pending.
	// It has a certificate only if that block ends a run.
	head    durable.Head
	applied durable.Head
	limit   uint64
	pending []*pb.Block
	size    int
}

// add takes those of the blocks that follow on.
func (p *replayer) add(blocks []block) error {
	for _, b := range blocks {
		at, h := &p.head.Header, &b.header
		follows := h.Parent == at.Hash() || h.Epoch == at.Epoch+1 && h.Height == at.Version()+1 && h.ParentRoot == at.Root
		if !follows || h.Version() > p.limit {
			continue
		}
		p.pending, p.size, p.head.Header, p.head.Certificate = append(p.pending, b.Block), p.size+b.SizeVT(), b.header, b.certificate()
	}
	if p.size < replayLot {
		return nil
	}
	return p.apply()
}

func (p *replayer) apply() (err error) {
	p.head.View, err = view.Replay(p.head.View, p.pending)
	if p.pending, p.size = nil, 0; err == nil {
		p.applied = p.head
	}
	return err
}

func unlessDamaged(err error) error {
	if errors.Is(err, errDamaged) {
		return nil
	}
	return err
}
