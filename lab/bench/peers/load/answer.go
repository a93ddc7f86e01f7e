package load

import (
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Answer is what a checked record says is saved.
type Answer struct {
	// Seq is a report of the record's switch. Unless Single, the earlier ones are saved too.
	Seq    uint64
	Single bool
	// Hash is the stream's running hash or, if Single, the report's digest. It is zero if nothing is saved.
	Hash ident.Hash
	// Term is Cairn's, and 0 for the others.
	Term uint64
}

// Checker checks a record as far as its system allows. It is called concurrently.
type Checker func(*pb.SwitchRecord) (Answer, error)

// Proved checks a record's Merkle proof against the root of a view.
func Proved(root ident.Hash, r *pb.SwitchRecord) (Answer, error) {
	facts, err := receipt.Verify(root, ident.Switch(r.Switch), r.Scope, r.Proof)
	return Answer{Seq: facts.Stream.Seq, Hash: facts.Stream.Hash}, err
}

// listen reads until the connection ends or an answer is wrong.
func (f *Fleet) listen(conn net.Conn, home ident.Member) error {
	for {
		frame, err := transport.ReadFrame(conn, receipt.MaxHomeMessage)
		if err != nil {
			return err
		}
		if err := f.hear(frame, home); err != nil {
			return err
		}
	}
}

func (f *Fleet) hear(raw []byte, home ident.Member) error {
	var m pb.HomeMessage
	if err := m.UnmarshalVTUnsafe(raw); err != nil {
		return err
	}
	if len(m.Receipt) > 0 {
		r, err := receipt.Unpack(f.lineage, m.Receipt)
		if err != nil {
			return err
		}
		m.Records = append(m.Records, r)
	}
	for _, r := range m.Records {
		if err := f.record(r, home); err != nil {
			return err
		}
	}
	if m.Refusal != nil {
		return f.refusal(m.Refusal)
	}
	return nil
}

// record checks a record, unless its switch waits for none: another home was quicker.
func (f *Fleet) record(r *pb.SwitchRecord, home ident.Member) error {
	f.mu.Lock()
	needed := int(r.Switch) < len(f.states) && len(f.states[r.Switch].waiting) > 0
	f.mu.Unlock()
	if !needed {
		return nil
	}
	a, err := f.check(r)
	if err != nil || a.Hash == (ident.Hash{}) {
		return err
	}
	return f.settle(ident.Switch(r.Switch), a, home, time.Now())
}

func (f *Fleet) settle(sw ident.Switch, a Answer, home ident.Member, now time.Time) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	stream := f.tape.streams[sw]
	if a.Seq >= uint64(len(stream)) || stream[a.Seq] >= len(f.fates) {
		return fmt.Errorf("report %d of switch %d is answered, but was never sent", a.Seq, sw)
	}
	saved, want := stream[:a.Seq+1], f.tape.reports[stream[a.Seq]].hash
	if a.Single {
		saved, want = stream[a.Seq:a.Seq+1], f.tape.reports[stream[a.Seq]].digest
	}
	if a.Hash != want {
		return fmt.Errorf("the answer to report %d of switch %d is not about what was sent", a.Seq, sw)
	}
	f.term = max(f.term, a.Term)
	state := &f.states[sw]
	state.waiting = slices.DeleteFunc(state.waiting, func(i int) bool {
		if i < saved[0] || i > saved[len(saved)-1] {
			return false
		}
		fate := &f.fates[i]
		fate.answered, fate.wait, state.first = true, now.Sub(fate.due), state.place(home)
		return true
	})
	f.send(sw, now)
	return nil
}

// refusal only counts one that may pass. The report goes to the other homes, and is sent again if none takes it.
func (f *Fleet) refusal(r *pb.ReportRefusal) error {
	if r.Reason == pb.RefusalReason_REFUSAL_REASON_INVALID {
		return fmt.Errorf("a report was refused: %s", r.Detail)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.refused++
	return nil
}
