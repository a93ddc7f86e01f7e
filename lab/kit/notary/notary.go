// Package notary stands in for a whole cluster in tests of what talks to one. It holds every
// controller's key, so it certifies a real view with real certificates, with no consensus.
package notary

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Notary certifies entries. It is safe for concurrent use.
type Notary struct {
	*bootstrap.Cluster
	// Ring holds the certified versions. The first is there from the start.
	Ring *versions.Ring

	mu      sync.Mutex
	chain   *chain.Chain
	pending []*evidence.Entry
}

// New returns a notary for a cluster, having certified an empty block at that time.
func New(c *bootstrap.Cluster, now time.Time) *Notary {
	n := &Notary{Cluster: c, Ring: versions.NewRing(c.Plan, c.Lineage()), chain: chain.Of(c)}
	n.certify(now, n.chain.Head.View.Edit().Finish(1, now.UnixMicro()))
	return n
}

// View returns the latest certified view.
func (n *Notary) View() *view.View { return n.Ring.Latest().View }

// Submit makes the voter's check of an entry, and holds it until its turn comes.
func (n *Notary) Submit(raw []byte) error {
	e, err := evidence.Parse(raw)
	if err != nil {
		return err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if slices.ContainsFunc(n.pending, func(p *evidence.Entry) bool { return p.ID == e.ID }) {
		return nil
	}
	v := n.View()
	if err := v.Screen(e); err != nil {
		return err
	}
	if err := v.Verify([]*evidence.Entry{e})[0]; err != nil {
		return err
	}
	n.pending = append(n.pending, e)
	return nil
}

// Pending counts the entries that are held.
func (n *Notary) Pending() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	return len(n.pending)
}

// Commit certifies a block of every held entry whose turn has come, and lists its reporters.
func (n *Notary) Commit(now time.Time) (*versions.Version, []ident.Switch) {
	n.mu.Lock()
	defer n.mu.Unlock()
	parent, switches := n.View(), []ident.Switch{}
	editor := parent.Edit()
	if rules := parent.Plan().Rules(); parent.Rules() < rules {
		n.pending = slices.Insert(n.pending, 0, rules.Entry())
	}
	for held := -1; held != len(n.pending); {
		held = len(n.pending)
		n.pending = slices.DeleteFunc(n.pending, func(e *evidence.Entry) bool {
			err := editor.Apply(e, now.UnixMicro())
			if err == nil && e.Report != nil {
				switches = append(switches, e.Report.Switch)
			}
			return !errors.Is(err, view.ErrGap)
		})
	}
	return n.certify(now, editor.Finish(parent.Version()+1, now.UnixMicro())), switches
}

func (n *Notary) certify(now time.Time, v *view.View) *versions.Version {
	version := n.chain.Append(v, nil).Version()
	if v.Plan().Roster().Epoch != version.Header.Epoch {
		n.chain.NextEpoch()
		n.Ring.SetLineage(n.chain.Lineage)
	}
	n.Ring.Add(now, version)
	return version
}

// Change submits a change of the plan, signed by the operators.
func (n *Notary) Change(edit *pb.PlanEdit) error {
	change, err := n.Sign(n.View().Plan(), edit)
	if err != nil {
		return err
	}
	return n.Submit(change.Entry())
}

// Convict submits proof that a controller voted twice.
func (n *Notary) Convict(id ident.Member) error {
	n.mu.Lock()
	proof := n.chain.DoubleVote(id)
	n.mu.Unlock()
	return n.Submit(proof)
}

// Recover goes back to an earlier view of the epoch, and certifies the first block of the next.
func (n *Notary) Recover(now time.Time, kept *view.View) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.chain.Recover(kept)
	n.Ring.SetLineage(n.chain.Lineage)
	anchor := n.chain.Head.View
	n.pending = nil
	n.certify(now, anchor.Edit().Finish(anchor.Version()+1, now.UnixMicro()))
}

// Abandoned returns the lineage after an order that was abandoned at an earlier view.
func (n *Notary) Abandoned(kept *view.View) *cert.Lineage { return n.Drafted(kept, 0) }

// Drafted is Abandoned, for an order that accepts the loss of what is dated up to a time, and may remove members.
func (n *Notary) Drafted(kept *view.View, lossUntil int64, removed ...ident.Member) *cert.Lineage {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.chain.Drafted(kept, lossUntil, removed...)
}

// Fork certifies a next version that goes on from an earlier view, as controllers would that had forgotten the rest.
func (n *Notary) Fork(now time.Time, kept *view.View) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.certify(now, kept.Edit().Finish(n.View().Version()+1, now.UnixMicro()))
}

// NextTerm has the next leader make the blocks from now on.
func (n *Notary) NextTerm() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.chain.Term++
}
