package replica

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// forks compares each verified certificate with those that the controller holds, and halts it if two conflict.
type forks struct {
	*shared
	disk       *disk
	peers      *peers
	catchingUp *catchingUp

	// spines has, by epoch, the certificates that others' are compared with, and compared is the newest target among them.
	spines   map[uint64]*spine
	compared cert.Mark
}

var errNoFork = errors.New("its certificates show no fork")

// loss finds what an order that the head has not passed takes from the controller, whether it has followed that or refused it.
func (f *forks) loss() *Loss {
	order, from := f.lineage, f.lineage.At(f.head.Header.Epoch)
	if refused := f.catchingUp.refused; refused != nil && order.Roster().LastRecovery <= f.head.Header.Epoch {
		order = refused
	}
	if from == nil || order.Roster().LastRecovery <= from.Epoch || order.At(from.Epoch) != from {
		return nil
	}
	if known := f.status.Lost; known != nil && known.Order.Roster().Hash == order.Roster().Hash {
		return known
	}
	for _, epoch := range slices.Sorted(maps.Keys(f.spines)) {
		own := *f.spines[epoch]
		if i := sort.Search(len(own), func(i int) bool { return order.Spares(own[i].header) != nil }); i < len(own) && epoch >= from.LastRecovery {
			return &Loss{order, own[i].Certificate}
		}
	}
	return nil
}

// ofKnownEpoch is readCommit for the epochs of the lineage.
func (f *forks) ofKnownEpoch(shown *pb.Certificate) *certified {
	if c := readCommit(shown); c != nil && f.lineage.At(c.header.Epoch) != nil {
		return c
	}
	return nil
}

// ofThisLog is ofKnownEpoch for the epochs since the last recovery, which put an end to any fork before it.
func (f *forks) ofThisLog(shown *pb.Certificate) *certified {
	if c := f.ofKnownEpoch(shown); c != nil && c.header.Epoch >= f.roster().LastRecovery {
		return c
	}
	return nil
}

func (f *forks) verify(c *certified) error {
	_, err := f.lineage.At(c.header.Epoch).VerifyCommit(c.Certificate)
	return err
}

// counts reports whether a certificate that is not of the controller's log may halt it. Retired keys must not, once it has left their epoch.
func (f *forks) counts(c *certified) bool {
	return c.header.Epoch == f.head.Header.Epoch && f.head.Certificate != nil || f.roster().Stands(f.lineage.At(c.header.Epoch), c.Certificate)
}

// lookUp has the kept blocks searched for an unverified certificate that the spine cannot tell from a fork.
func (f *forks) lookUp(c *certified) {
	if durable.Compare(&c.header, &f.head.Header) < 0 && !f.spineOf(c.header.Epoch).settles(c) {
		f.out.Unsettled = append(f.out.Unsettled, c.Certificate)
	}
}

// recalled takes what the kept blocks hold in place of a certificate that was looked up.
func (f *forks) recalled(kept, shown *pb.Certificate) {
	if own, c := f.ofThisLog(kept), f.ofThisLog(shown); f.check(own, c) == nil { // A witness may show anything.
		f.contradicted(own, c)
	}
}

// contradicted takes a verified certificate that conflicts with one of the controller's own. If it does not count here, it
// does for a peer that has yet to leave its epoch.
func (f *forks) contradicted(own, c *certified) {
	if fork := (&pb.Fork{One: own.Certificate, Other: c.Certificate}); f.counts(c) {
		f.forked(fork)
	} else {
		f.send(f.core.Others(), &pb.PeerMessage{Kind: &pb.PeerMessage_Fork{Fork: fork}})
	}
}

// onCertificate takes a peer's lock or commit certificate. A peer that is far ahead is shown the head in return, before
// anything is fetched from it: only it can tell that the head is not of its log.
func (f *forks) onCertificate(from ident.Member, shown *pb.Certificate) error {
	c := f.ofThisLog(shown)
	if c == nil {
		return f.core.Learn(shown)
	}
	if c.header.Epoch < f.roster().Epoch {
		f.peers.chargeFor(f.peers.of(from), c)
	}
	if rival := f.spineOf(c.header.Epoch).rival(c); rival != nil {
		err := f.verify(c)
		if err == nil {
			f.contradicted(rival, c)
		}
		return err
	}
	if own := &f.head.Header; c.header.Epoch < f.roster().Epoch {
		f.lookUp(c)
	} else if f.head.Certificate != nil && own.Epoch == c.header.Epoch && c.header.Term > own.Term && c.header.Height > own.Height+1 {
		f.sendTo(from, certificateMessage(f.head.Certificate))
	}
	return f.core.Learn(shown)
}

// showHead shows a head of an earlier epoch to a peer that is about to be asked for a view to replace it with.
func (f *forks) showHead(p *peer) {
	if c := f.ofThisLog(f.head.Certificate); c != nil && c.header.Epoch < f.roster().Epoch && f.awake >= p.nextHead {
		p.nextHead = f.awake + f.limits.Promise
		f.sendTo(p.id, certificateMessage(c.Certificate))
	}
}

// check checks that two certificates hold, and conflict.
func (f *forks) check(one, other *certified) error {
	if one == nil || other == nil || one.header.Epoch != other.header.Epoch || !cert.Conflict(&one.header, &other.header) {
		return errNoFork
	}
	for _, c := range []*certified{one, other} {
		if err := f.verify(c); err != nil {
			return fmt.Errorf("%w: %w", errNoFork, err)
		}
	}
	return nil
}

// spineOf returns the certificates of one of the lineage's epochs. A new spine has the one that ended it.
func (f *forks) spineOf(epoch uint64) *spine {
	if f.spines[epoch] == nil {
		maps.DeleteFunc(f.spines, func(old uint64, _ *spine) bool { return old+spineEpochs < f.head.Header.Epoch })
		f.spines[epoch] = new(spine)
		if end := readCommit(f.lineage.End(epoch)); end != nil {
			f.spines[epoch].add(end)
		}
	}
	return f.spines[epoch]
}

// compare adds a verified certificate, unless it is nil, to those that are known. It halts the controller if that shows a fork.
func (f *forks) compare(c *certified) {
	if c == nil {
		return
	}
	own := f.spineOf(c.header.Epoch)
	if rival := own.rival(c); rival == nil {
		own.add(c)
	} else if c.header.Epoch >= f.catchingUp.newestKnown().Roster().LastRecovery {
		f.forked(&pb.Fork{One: rival.Certificate, Other: c.Certificate})
	}
}

func (f *forks) forked(fork *pb.Fork) {
	if !f.halted() {
		f.stop(haltFor(fork))
		f.disk.storeMemory()
		f.show()
	}
}

func (f *forks) show() {
	if f.halted() && f.halt.fork != nil {
		f.send(f.core.Others(), &pb.PeerMessage{Kind: &pb.PeerMessage_Fork{Fork: f.halt.fork}})
	}
}

// haltFor describes a fork that has been verified. A nil one halts nothing.
func haltFor(fork *pb.Fork) halt {
	if fork.GetOne() == nil {
		return halt{}
	}
	one, _ := cert.ParseHeader(fork.One.GetHeader())
	other, _ := cert.ParseHeader(fork.Other.GetHeader())
	return halt{epoch: one.Epoch, fork: fork, why: fmt.Sprintf(
		"the log has forked: version %d of term %d and version %d of term %d are both certified, and are not of one log; "+
			"more controllers than may fail have lied or run on old disks, and only a recovery ends this",
		one.Version(), one.Term, other.Version(), other.Term)}
}
