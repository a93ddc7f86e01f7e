package comet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/lab/bench/peers/front"
)

const (
	maxBatch      = 256
	maxUnverified = 1 << 16
	// maxBlockReports is half a second at 260,000 a second.
	maxBlockReports = 1 << 17
)

// item is a pending report. Its verdict is set when checked is closed.
type item struct {
	*evidence.Entry
	checked chan struct{}
	verdict error
}

func (it *item) good() bool {
	select {
	case <-it.checked:
		return it.verdict == nil
	default:
		return false
	}
}

// pool takes the place of CometBFT's mempool, whose CheckTx sees one report at a time. It parses
// and verifies each report once, in batches, on every core, and ahead of the block that holds it.
type pool struct {
	// latest is the newest committed view. No older one is kept, as that would keep its pages from being reused.
	latest     atomic.Pointer[view.View]
	unverified chan *item

	mu    sync.Mutex
	known map[string]*item
	// streams holds each switch's pending reports in order, and decided how far its stream has come.
	streams map[ident.Switch][]*item
	decided []evidence.Position
}

func newPool(genesis *view.View) *pool {
	p := &pool{
		unverified: make(chan *item, maxUnverified), known: map[string]*item{},
		streams: map[ident.Switch][]*item{}, decided: make([]evidence.Position, genesis.Plan().NumSwitches()),
	}
	p.latest.Store(genesis)
	return p
}

// addRaw is add for a report that is parsed only if it is new.
func (p *pool) addRaw(raw []byte) (*item, error) {
	p.mu.Lock()
	it := p.known[string(raw)]
	p.mu.Unlock()
	if it != nil {
		return it, nil
	}
	e, err := front.ParseReport(raw)
	if err != nil {
		return nil, err
	}
	it, _, err = p.add(e)
	return it, err
}

// add returns the pending item for a report, and whether it is new.
func (p *pool) add(e *evidence.Entry) (it *item, isNew bool, err error) {
	if it, isNew, err = p.insert(e); isNew {
		p.unverified <- it
	}
	return it, isNew, err
}

func (p *pool) insert(e *evidence.Entry) (it *item, isNew bool, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	r := e.Report
	switch it := p.known[string(e.Raw)]; {
	case it != nil:
		return it, false, nil
	case int(r.Switch) >= len(p.decided):
		return nil, false, view.ErrNotEnrolled
	case r.Compare(p.decided[r.Switch]) <= 0:
		return nil, false, view.ErrReplayed
	}
	it = &item{Entry: e, checked: make(chan struct{})}
	stream := p.streams[r.Switch]
	at, _ := slices.BinarySearchFunc(stream, r.Position, func(o *item, at evidence.Position) int { return o.Report.Compare(at) })
	p.known[string(e.Raw)], p.streams[r.Switch] = it, slices.Insert(stream, at, it)
	return it, true, nil
}

// verify checks signatures until ctx ends.
func (p *pool) verify(ctx context.Context) {
	for {
		var batch []*item
		select {
		case it := <-p.unverified:
			batch = p.fill(append(batch, it))
		case <-ctx.Done():
			return
		}
		for i, verdict := range p.latest.Load().Verify(entries(batch)) {
			batch[i].verdict = verdict
			close(batch[i].checked)
		}
	}
}

func (p *pool) fill(batch []*item) []*item {
	for len(batch) < maxBatch {
		select {
		case it := <-p.unverified:
			batch = append(batch, it)
		default:
			return batch
		}
	}
	return batch
}

func entries(items []*item) []*evidence.Entry {
	list := make([]*evidence.Entry, len(items))
	for i, it := range items {
		list[i] = it.Entry
	}
	return list
}

// propose returns the verified reports that are next in their streams.
func (p *pool) propose() (reports [][]byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for sw, stream := range p.streams {
		at := p.decided[sw]
		for _, it := range stream {
			if len(reports) < maxBlockReports && it.Report.Follows(at) && it.good() {
				reports, at = append(reports, it.Raw), it.Report.Position
			}
		}
	}
	return reports
}

// check returns a block's reports if each is truly signed and next in its stream.
func (p *pool) check(reports [][]byte) ([]*evidence.Entry, error) {
	items := make([]*item, len(reports))
	for i, raw := range reports {
		var err error
		if items[i], err = p.addRaw(raw); err != nil {
			return nil, err
		}
	}
	p.mu.Lock()
	at := slices.Clone(p.decided)
	p.mu.Unlock()
	for i, it := range items {
		<-it.checked
		err := it.verdict
		if !it.Report.Follows(at[it.Report.Switch]) {
			err = errors.Join(err, view.ErrGap)
		}
		if err != nil {
			return nil, fmt.Errorf("report %d of the block: %w", i+1, err)
		}
		at[it.Report.Switch] = it.Report.Position
	}
	return entries(items), nil
}

// decide forgets the reports of a committed block.
func (p *pool) decide(block []*evidence.Entry) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, e := range block {
		sw := e.Report.Switch
		p.decided[sw] = e.Report.Position
		stream := p.streams[sw]
		for ; len(stream) > 0 && stream[0].Report.Compare(e.Report.Position) <= 0; stream = stream[1:] {
			delete(p.known, string(stream[0].Raw))
		}
		if p.streams[sw] = stream; len(stream) == 0 {
			delete(p.streams, sw)
		}
	}
}
