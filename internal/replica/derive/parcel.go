// Package derive makes a block from the batches that a cut names. Every voter gets the same block, as it
// depends only on the cut and on the view at its parent: the entries are taken in order, and those that
// are repeated, out of turn or invalid are dropped.
//
// Parsing and signatures take most of the time, and do not need the parent. A [Checker] has them done
// beforehand, in parallel. The package starts no goroutine: slow work is returned as jobs.
package derive

import (
	"errors"
	"iter"
	"slices"

	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/accuse"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

var (
	errTooLong     = errors.New("it lies past the length that its batch declares")
	errOthersPlace = errors.New("a rejoin counts only in its own controller's lane")
)

type stage uint8

const (
	idle stage = iota
	queued
	hurried
	running
	checked
)

// Parcel is a run of entries that are checked together: a batch, or a part of a block that came whole.
type Parcel struct {
	// Batch is nil for a part of a block.
	Batch *pb.Batch
	// Epoch is the one in which the batch arrived. Its check may come much later.
	Epoch uint64
	// Earned is the length of its reports that have counted as load. The caller keeps it.
	Earned evidence.Work
	raw    [][]byte
	length evidence.Work
	stage  stage
	// trusted is set if a certificate vouches for the signatures.
	trusted bool
	// sample is set if its length is not its owner's word.
	sample bool
	// readers counts the blocks that are being made from it.
	readers int
	// spent is set while it is unchecked because it was retired.
	spent bool

	// The rest is set by the check. Entries leaves out what no later view can take.
	entries []*evidence.Entry
	store   evidence.Store
	// refuted lists the entries that failed under the plan with that hash.
	refuted []*evidence.Entry
	plan    ident.Hash
}

// NewParcel returns a peer's batch, unchecked.
func NewParcel(b *pb.Batch, length evidence.Work) *Parcel {
	return &Parcel{Batch: b, raw: b.Entries, length: length}
}

// Sample returns the start of a batch that is only to be searched for flaws. At most that length is verified.
func Sample(b *pb.Batch, length evidence.Work) *Parcel {
	n, size := 0, 0
	for ; n < min(len(b.Entries), int(length/lanes.MinLength)) && size < evidence.MaxReportSize; n++ {
		size += len(b.Entries[n])
	}
	return &Parcel{Batch: b, raw: b.Entries[:n], length: length, sample: true}
}

// Own returns the controller's own batch, whose entries it has verified.
func Own(b *pb.Batch, entries []*evidence.Entry) *Parcel {
	return &Parcel{Batch: b, stage: checked, entries: entries}
}

// Split returns the entries of a block that came whole. If it is certified its signatures are not checked
// again, or a controller that has fallen behind could never gain on the others.
func Split(entries [][]byte, certified bool) (parcels []*Parcel) {
	for raw := range slices.Chunk(entries, int(lanes.BatchLength/evidence.ReportWork)) {
		parcels = append(parcels, &Parcel{raw: raw, length: evidence.Work(len(raw)) * evidence.ReportWork, trusted: certified})
	}
	return parcels
}

// Entries returns those of a parcel that has been checked, and whose every signature held.
func (p *Parcel) Entries() []*evidence.Entry { return p.entries }

// Retire frees the memory of the parcels of a final block, other than those that are in use. One that is wanted
// again after all is checked again.
func Retire(parcels []*Parcel) {
	for _, p := range parcels {
		if p.stage == checked && p.readers == 0 && p.raw != nil {
			p.store.Release()
			p.stage, p.spent, p.entries, p.refuted, p.Earned = idle, true, nil, nil, 0
		}
	}
}

// Flaw is what a peer should not have sent in a batch.
type Flaw struct {
	Batch *pb.Batch
	Epoch uint64
	// Suspects lists all the entries at fault. Not every fault can be proved, and its sender chose their order.
	Suspects []int
	// Err is the first fault that is certain, or else the first.
	Err error
	// Certain is set if no honest peer could have sent it. Otherwise that depends on the view that the
	// batch names, which was not at hand or has another plan.
	Certain bool
	// Length is how much of the batch was checked, and Wasted that of the entries which were in turn, and failed their check.
	Length, Wasted evidence.Work
}

// inspection is the check of one parcel.
type inspection struct {
	*Parcel
	// named is the view that its batch names, or nil.
	named *view.View
	flaw  Flaw
}

func (in *inspection) note(index int, err error, certain bool) {
	if in.Batch == nil {
		return
	}
	if in.flaw.Err == nil || certain && !in.flaw.Certain {
		in.flaw.Batch, in.flaw.Epoch, in.flaw.Length, in.flaw.Err, in.flaw.Certain = in.Batch, in.Epoch, in.length, err, certain
	}
	in.flaw.Suspects = append(in.flaw.Suspects, index)
}

// parse reads the entries. A batch's reports are verified even if the head has passed them, or a forgery could hide among
// honest copies, most of which the memo knows. Under a root that is not at hand they are held against the sender anyway,
// and may be a long backlog, so only the first is.
func (in *inspection) parse(head *view.View) {
	in.entries = make([]*evidence.Entry, 0, len(in.raw))
	left, spotted := in.length, false
	for i, parsed := range in.parsed(head) {
		e, err := parsed.Entry, parsed.Err
		if err != nil {
			// A batch from past the head may be under later rules.
			in.note(i, err, !errors.Is(err, evidence.ErrUnknownKind) || in.Batch.GetVersion() <= head.Version())
			left -= lanes.MinLength
			continue
		}
		switch left -= lanes.Length(e); {
		case in.sample && left < 0:
			return
		case in.Batch != nil && left < 0:
			in.note(i, errTooLong, true)
			return
		case in.Batch != nil && e.Rejoin != nil && e.Rejoin.Member != in.Batch.Member:
			// A liar could otherwise replay one that never committed, and so make an honest controller lose its place.
			in.note(i, errOthersPlace, true)
		case in.Batch != nil && e.Kind == evidence.KindRules:
			in.note(i, view.ErrRulesSent, true)
		case passed(head, e):
			if in.noteUnfit(i, e, view.ErrReplayed); spotted && in.named == nil || in.Batch == nil {
				continue
			}
			spotted, in.entries = true, append(in.entries, e)
		case byRetiredKey(head, e):
			in.noteUnfit(i, e, head.Screen(e))
			fallthrough
		default:
			in.entries = append(in.entries, e)
		}
	}
}

// parsed yields the index of each entry, and what parsing makes of it.
func (p *Parcel) parsed(head *view.View) iter.Seq2[int, evidence.Parsed] {
	return func(yield func(int, evidence.Parsed) bool) {
		var room [evidence.Together]evidence.Parsed
		for start := 0; start < len(p.raw); start += len(room) {
			some := p.store.Parse(p.raw[start:], &room)
			head.WarmPositions(some)
			for i, parsed := range some {
				if !yield(start+i, parsed) {
					return
				}
			}
		}
	}
}

// passed reports whether an entry is a report or a write whose turn has passed.
func passed(v *view.View, e *evidence.Entry) bool {
	if r := e.Report; r != nil {
		return r.Compare(v.Position(r.Switch)) <= 0
	}
	g := v.Plan().GrantNamed(e.Write.GetApplication())
	return g != nil && e.Write.Number <= v.Writer(g.ID).Position
}

// byRetiredKey reports whether a report or a write names a key that may no longer speak. Its signature can still be true.
func byRetiredKey(v *view.View, e *evidence.Entry) bool {
	if r := e.Report; r != nil {
		sw := v.Plan().Switch(r.Switch)
		return sw != nil && (sw.Revoked || r.Generation < sw.Generation)
	}
	g := v.Plan().GrantNamed(e.Write.GetApplication())
	return g != nil && (g.Revoked || e.Write.Generation < g.Generation)
}

// noteUnfit looks at a report or a write that the head refuses. Most are honest copies from a switch's second home, which
// has screened each under the view that its batch names.
func (in *inspection) noteUnfit(index int, e *evidence.Entry, why error) {
	if in.named == nil {
		in.note(index, why, false)
	} else if err := in.named.Screen(e); err != nil {
		in.note(index, err, true)
	}
}

// refute notes an entry that failed its check under the head. Its sender may know of a key that the
// head lacks, or may have checked a plan change under an earlier plan.
func (in *inspection) refute(head *view.View, i int, err error) {
	e := in.entries[i]
	in.refuted = append(in.refuted, e)
	samePlan := in.named != nil && in.named.Plan().Hash() == head.Plan().Hash()
	forged := errors.Is(err, view.ErrForged) || e.Kind == evidence.KindProof && !errors.Is(err, accuse.ErrStranger)
	unfit := (e.Report != nil || e.Write != nil) && in.named != nil && in.named.Screen(e) != nil
	wasted := !forged && head.Screen(e) == nil // Whatever else Screen refuses costs no verifying.
	if wasted {
		in.flaw.Wasted += lanes.Length(e)
	}
	if certain := samePlan || forged || unfit; certain || wasted || in.named == nil {
		in.note(slices.IndexFunc(in.raw, func(raw []byte) bool { return len(raw) == len(e.Raw) && &raw[0] == &e.Raw[0] }), err, certain)
	}
}
