package comet

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// app is Cairn's view as an ABCI application. CometBFT calls it from one goroutine at a time.
//
// A block has one transaction, a pb.Block of nothing but entries, which spares CometBFT its work
// for each transaction. A validator checks signatures and order before it votes, and applies the
// block while the votes travel. The application hash lags by a block, so that consensus need not
// wait for that either.
type app struct {
	abci.BaseApplication
	pool *pool
	// saved is called, on a goroutine of its own, with each committed block once it is applied.
	saved func(*view.View, []*evidence.Entry)

	last *execution
	// proposed holds the present height's blocks, by hash.
	proposed map[string]*execution
}

// execution is a block that is being applied. View and err are set when done is closed.
type execution struct {
	entries []*evidence.Entry
	done    chan struct{}
	view    *view.View
	err     error
}

func newApp(p *pool, saved func(*view.View, []*evidence.Entry)) *app {
	first := &execution{done: make(chan struct{}), view: p.latest.Load()}
	close(first.done)
	return &app{pool: p, saved: saved, last: first, proposed: map[string]*execution{}}
}

func (a *app) PrepareProposal(context.Context, *abci.PrepareProposalRequest) (*abci.PrepareProposalResponse, error) {
	tx, err := (&pb.Block{Entries: a.pool.propose()}).MarshalVT()
	return &abci.PrepareProposalResponse{Txs: [][]byte{tx}}, err
}

func (a *app) ProcessProposal(_ context.Context, r *abci.ProcessProposalRequest) (*abci.ProcessProposalResponse, error) {
	status := abci.PROCESS_PROPOSAL_STATUS_ACCEPT
	if _, err := a.execute(r.Hash, r.Txs, r.Height, r.Time); err != nil {
		slog.Warn("rejecting a proposal", "height", r.Height, "cause", err)
		status = abci.PROCESS_PROPOSAL_STATUS_REJECT
	}
	return &abci.ProcessProposalResponse{Status: status}, nil
}

func (a *app) FinalizeBlock(_ context.Context, r *abci.FinalizeBlockRequest) (*abci.FinalizeBlockResponse, error) {
	x, err := a.execute(r.Hash, r.Txs, r.Height, r.Time)
	if err != nil {
		return nil, err
	}
	go func() {
		if <-x.done; x.err == nil {
			a.saved(x.view, x.entries)
		}
	}()
	a.pool.decide(x.entries)
	parent := a.last
	a.last = x
	clear(a.proposed)
	if <-parent.done; parent.err != nil {
		return nil, parent.err
	}
	root := parent.view.Root()
	return &abci.FinalizeBlockResponse{AppHash: root[:], TxResults: []*abci.ExecTxResult{{}}}, nil
}

// execute checks a block and starts to apply it, unless it has already.
func (a *app) execute(hash []byte, txs [][]byte, height int64, at time.Time) (*execution, error) {
	if x := a.proposed[string(hash)]; x != nil {
		return x, nil
	}
	var block pb.Block
	if len(txs) != 1 || block.UnmarshalVTUnsafe(txs[0]) != nil {
		return nil, errors.New("a block holds one list of reports")
	}
	entries, err := a.pool.check(block.Entries)
	if err != nil {
		return nil, err
	}
	x := &execution{entries: entries, done: make(chan struct{})}
	a.proposed[string(hash)] = x
	go x.apply(a.last, uint64(height), at.UnixMicro())
	return x, nil
}

func (x *execution) apply(parent *execution, version uint64, at int64) {
	defer close(x.done)
	<-parent.done
	if x.err = parent.err; x.err != nil {
		return
	}
	editor := parent.view.Edit()
	editor.Expect(slices.Values(x.entries))
	for _, e := range x.entries {
		if x.err = editor.Apply(e, at); x.err != nil {
			return
		}
	}
	x.view = editor.Finish(version, at)
}
