package sim

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/rescue"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Operators sign one change of the plan at a time, and submit it until it commits.
type Operators struct {
	world *World
	// follows is the plan that the newest change follows.
	follows ident.Hash
	// rules are the latest that they have signed a change to, or 0.
	rules evidence.Rules
}

func (op *Operators) plan() *plan.Plan { return op.world.Oracle.Top.View.Plan() }

// Busy reports whether a change has yet to commit.
func (op *Operators) Busy() bool { return op.follows == op.plan().Hash() }

// Change signs and submits an edit of the newest plan. The operators must not be busy.
func (op *Operators) Change(edit *pb.PlanEdit) {
	w, follows := op.world, op.plan().Hash()
	change, err := w.Cluster.Sign(op.plan(), edit)
	if !w.must(err) {
		return
	}
	entry, err := evidence.Parse(change.Entry())
	if !w.must(err) {
		return
	}
	w.log("the operators change the plan")
	op.follows, op.rules = follows, max(op.rules, evidence.Rules(min(edit.Rules, math.MaxUint8)))
	var submit func()
	submit = func() {
		if op.plan().Hash() == follows {
			for _, n := range w.some(0.5) {
				if n.Rules == 0 || edit.Rules <= uint32(n.Rules) { // An earlier release's API refuses it.
					n.Deliver(replica.Submitted{Entry: entry})
				}
			}
			w.After(resendEvery/4, submit)
		}
	}
	submit()
}

// Pardon replaces a member by its next key, and returns that one's node, which is not started.
func (op *Operators) Pardon(n *Node) *Node { return op.Reshuffle([]*Node{n}, 1)[0] }

// Rekey enrols a new key for a switch, which boots with it once that has committed.
func (op *Operators) Rekey(s *Switch) {
	s.nextKey = keys.FromSeed[keys.Switch](op.seed())
	old := op.plan().Switch(s.ID)
	op.Change(&pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{{Name: old.Name, Region: old.Region, Role: string(old.Role), Key: s.nextKey.Public().Bytes()}}})
}

// Enrol adds a switch to the plan, with the key that it has.
func (op *Operators) Enrol(s *Switch) {
	like := op.plan().Switch(0)
	op.Change(&pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{{Name: s.name, Region: like.Region, Role: string(like.Role), Key: s.key.Public().Bytes()}}})
}

func (op *Operators) seed() (seed [32]byte) {
	binary.LittleEndian.PutUint64(seed[:], op.world.Rand.Uint64())
	return seed
}

// Reshuffle changes the membership, and returns the new members' nodes, which are not started.
func (op *Operators) Reshuffle(remove []*Node, add int) []*Node {
	roster, joiners := op.draftRoster(op.plan(), remove, add)
	raw, _ := roster.MarshalVT() // It never fails.
	op.Change(&pb.PlanEdit{Roster: raw})
	return joiners
}

func (op *Operators) draftRoster(p *plan.Plan, remove []*Node, add int) (roster *pb.Roster, joiners []*Node) {
	w := op.world
	roster = p.NextRoster()
	for _, n := range remove {
		roster.Members = slices.DeleteFunc(roster.Members, func(m *pb.Member) bool { return ident.Member(m.Id) == n.Signer.ID })
	}
	for id := p.NextMember(); len(joiners) < add; id++ {
		key := keys.FromSeed[keys.Controller](op.seed())
		member := bootstrap.Member{Controller: bootstrap.Local(int(id))[id-1], Key: key.Public(), Incarnation: w.Rand.Uint64() | 1}
		roster.Members = append(roster.Members, member.Wire(id))
		n := w.addNode(cert.Signer{Cluster: p.Cluster(), ID: id, Key: key}, member.Incarnation)
		n.trusted, joiners = w.Oracle.lineage, append(joiners, n)
	}
	return roster, joiners
}

// recovery is the name that the operators give each recovery.
const recovery = "simulated"

// order has a recovery drafted and signed, in which new members take the place of all but those that are kept.
func (op *Operators) order(files map[string]snapshot.Snapshot, kept []*Node, acceptLoss bool) (_ *rescue.Order, start snapshot.Snapshot, joiners []*Node, _ error) {
	w := op.world
	salvage, err := rescue.Gather(recovery, w.Cluster.Lineage(), files)
	if err != nil {
		return nil, start, nil, err
	}
	order, start, joiners, err := op.sign(salvage, kept, acceptLoss)
	if err != nil {
		return nil, start, nil, err
	}
	lineage, err := order.Signed()
	if err != nil {
		return nil, start, nil, err
	}
	w.Oracle.recovered(lineage, salvage.View, acceptLoss)
	w.log("the operators recover version %d, and keep %v", salvage.View.Version(), kept)
	return order, start, joiners, nil
}

// sign is order without the oracle's leave to begin the epoch. Whoever enters the order canvasses from now on.
func (op *Operators) sign(salvage *rescue.Salvage, kept []*Node, acceptLoss bool) (_ *rescue.Order, start snapshot.Snapshot, joiners []*Node, _ error) {
	w := op.world
	gone := where(w.Members(), func(n *Node) bool { return !slices.Contains(kept, n) })
	roster, joiners := op.draftRoster(salvage.View.Plan(), gone, len(gone))
	// After wrong clocks the operators do as the tools say: they draft by no later a clock than a survivor's, and give up what is dated ahead.
	salvage.Now = w.start.Add(w.now)
	until := max(salvage.Now.UnixMicro(), w.Oracle.Top.Header.Time, salvage.View.Time())
	for _, n := range kept {
		if n.clock().Before(salvage.Now) {
			salvage.Now = n.clock()
		}
	}
	order, start, err := salvage.Draft(roster, acceptLoss, time.UnixMicro(until))
	if err != nil {
		return nil, start, nil, err
	}
	for _, key := range w.Cluster.Operators {
		if err := order.Sign(key); err != nil {
			return nil, start, nil, err
		}
	}
	w.canvass(order)
	return order, start, joiners, nil
}

// RecoverFrom starts a new epoch from a backup. The members that are kept run on, and have to hear of it from a peer.
func (op *Operators) RecoverFrom(backup snapshot.Snapshot, kept []*Node) error {
	order, start, joiners, err := op.order(map[string]snapshot.Snapshot{"backup": backup}, kept, true)
	if err != nil {
		return err
	}
	for _, n := range joiners {
		if err := n.enter(order, start, true); err != nil {
			return fmt.Errorf("%v: %w", n, err)
		}
		n.Vouch()
		n.Start()
	}
	return nil
}

// Recover stops the survivors, and starts a new epoch from their disks in which new members take the
// place of all the others. It returns rescue.ErrLoss if the tools warn that saved reports may be lost.
func (op *Operators) Recover(survivors []*Node) error {
	w, backups := op.world, map[string]snapshot.Snapshot{}
	for _, n := range survivors {
		n.Kill()
		backup, err := n.folder().Seal(recovery)
		if err != nil {
			return err
		}
		backups[n.String()] = backup
	}
	order, start, joiners, err := op.order(backups, survivors, false)
	if err != nil {
		return err
	}
	// The operators reach as few as a quorum of sound members, with the survivors that must consent. The others have to hear of the order from a peer.
	members := slices.Concat(survivors, joiners)
	spare, consents := len(where(members, sound))-quorumOf(order.Roster), order.Panel().Consents
	for i, n := range members {
		if consents > 0 && i < len(survivors) || !w.oneIn(3) || sound(n) && spare <= 0 {
			err, n.vouched = n.enter(order, start, false), true
			if sound(n) {
				consents--
			}
		} else if err = n.folder().Unseal(); sound(n) {
			spare--
		}
		if err != nil {
			return fmt.Errorf("%v: %w", n, err)
		}
		n.Start()
	}
	return nil
}

func (n *Node) folder() rescue.Folder {
	return rescue.Folder{Disk: n.Disk, Dir: dataDir, Owner: n.owner(), Genesis: n.genesis}
}
