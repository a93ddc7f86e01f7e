package sim

import (
	"cmp"
	"fmt"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/rescue"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
)

// RecoverFromDesk is Recover with survivors that give their evidence unsealed, and are sealed by the signed order.
// The new members get only its trust file, and fetch the view.
func (op *Operators) RecoverFromDesk(survivors []*Node) error {
	evidence, err := op.collect(survivors)
	if err != nil {
		return err
	}
	order, start, joiners, err := op.order(evidence, survivors, false)
	if err != nil {
		return err
	}
	return op.apply(order, start, survivors, joiners)
}

func (op *Operators) collect(survivors []*Node) (map[string]snapshot.Snapshot, error) {
	evidence := map[string]snapshot.Snapshot{}
	for _, n := range survivors {
		held, err := n.folder().Backup()
		if err != nil {
			return nil, err
		}
		held.Recovery, held.Seal = recovery, rescue.Running
		evidence[n.String()] = held
	}
	return evidence, nil
}

// apply does what the controllers do at the desk's request, each between two runs.
func (op *Operators) apply(order *rescue.Order, start snapshot.Snapshot, survivors, joiners []*Node) error {
	for _, n := range where(survivors, func(n *Node) bool { return order.RestsOnRunning(n.Signer.ID) }) {
		if err := n.chore(order.MaySeal, func(f rescue.Folder) error { return f.SealFor(order) }); err != nil {
			return err
		}
		order.Promises[uint32(n.Signer.ID)] = order.Promise(n.Signer.Key)
	}
	for _, n := range survivors {
		if err := n.chore(order.MayFollow, func(rescue.Folder) error { return n.consent(order, false) }); err != nil {
			return err
		}
	}
	for _, n := range survivors {
		if err := n.chore(order.MayEnter, func(f rescue.Folder) error { return f.Recover(order, start, true) }); err != nil {
			return err
		}
		n.vouched = true
		n.Start()
	}
	lineage, err := order.Signed()
	for _, n := range joiners {
		n.trusted = lineage
		n.Start()
	}
	return err
}

func (n *Node) consent(order *rescue.Order, acceptLoss bool) error {
	return n.folder().WhileStopped(func(held snapshot.Snapshot) error { return n.folder().Consent(order, held, n.Signer.Key, acceptLoss) })
}

// enter applies an order on the machine of a stopped node, which has a copy of its own.
func (n *Node) enter(order *rescue.Order, start snapshot.Snapshot, acceptLoss bool) error {
	order, err := rescue.ParseOrder(order.Bytes())
	if err != nil {
		return err
	}
	if err := n.consent(order, acceptLoss); err != nil {
		return err
	}
	return n.folder().Recover(order, start, acceptLoss)
}

func (n *Node) chore(check func(snapshot.Snapshot, time.Time) error, work func(rescue.Folder) error) error {
	held, err := n.folder().Inspect()
	if err == nil {
		err = check(held, n.clock())
	}
	if err == nil {
		n.Kill()
		err = work(n.folder())
	}
	if err != nil {
		return fmt.Errorf("%v: %w", n, err)
	}
	return nil
}

// canvass does for each member of an order what its driver does until the epoch has a block: it asks all in reach. Faulty nodes do not answer.
func (w *World) canvass(order *rescue.Order) {
	const every, until = replica.CanvassTime / 6, 30 * time.Second
	asks := func(n *Node) bool {
		return n.Running() && cmp.Or(n.Status.Lineage, order.Lineage).Roster().Hash == order.Roster.Hash && n.Status.Newest == nil
	}
	for at := every; at <= until; at += every {
		w.After(at, func() {
			for _, asker := range where(w.Nodes, asks) {
				for _, n := range w.Nodes {
					if n.Running() && !n.Faulty && n.Status.Lineage != nil && !w.Network.cut[[2]*Node{asker, n}] && !w.Network.cut[[2]*Node{n, asker}] {
						t := n.Status.Lineage.Testify(order.Lineage.Roster().Epoch, n.Status.Newest, cert.MaxChangeSize)
						asker.Deliver(replica.Testified{Testimony: t})
						asker.Deliver(replica.Witnessed{Certificate: t.Newest})
					}
				}
			}
		})
	}
}
