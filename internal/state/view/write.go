package view

import (
	"encoding/binary"
	"fmt"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A write is valid if its key may speak and its turn has come, just like a report. Whatever else is wrong with it
// depends on what other writers did meanwhile, which no home can know. So it is then saved as refused.

func writeError(w *pb.Write, cause error) error {
	return fmt.Errorf("write %d of application %.80q: %w", w.Number, w.Application, cause)
}

// screenWrite returns the application's grant, and how far it has got.
func (s *state) screenWrite(w *pb.Write) (g *plan.Grant, at fact.Writer, err error) {
	if g = s.plan.GrantNamed(w.Application); g == nil {
		return nil, at, writeError(w, ErrNotEnrolled)
	}
	switch at = s.Writer(g.ID); {
	case w.Number <= at.Position:
		err = writeError(w, ErrReplayed)
	case g.Revoked:
		err = writeError(w, fmt.Errorf("its key is revoked: %w", ErrNotEnrolled))
	case w.Generation != g.Generation:
		err = writeError(w, fmt.Errorf("its key is of generation %d, not %d: %w", w.Generation, g.Generation, ErrNotEnrolled))
	}
	return g, at, err
}

// verifyWrites gives the verdicts of the writes among some entries.
func (s *state) verifyWrites(entries []*evidence.Entry, verdicts []error) {
	var batch keys.Batch[keys.Application]
	var places []int
	for i, e := range entries {
		if e.Write == nil {
			continue
		}
		key := s.plan.GrantNamed(e.Write.Application).Key(e.Write.Generation)
		if key == nil {
			verdicts[i] = writeError(e.Write, fmt.Errorf("it names key %d: %w", e.Write.Generation, ErrNotEnrolled))
			continue
		}
		batch.Add(key, keys.Write, s.plan.Cluster(), e.Digest, e.Signature)
		places = append(places, i)
	}
	for k, valid := range batch.Verify() {
		if !valid {
			verdicts[places[k]] = writeError(entries[places[k]].Write, ErrForged)
		}
	}
}

func (ed *Editor) applyWrite(e *evidence.Entry, time int64) error {
	w := e.Write
	g, at, err := ed.screenWrite(w)
	if err != nil {
		return err
	}
	if w.Number != at.Position+1 {
		return writeError(w, fmt.Errorf("%w, which is at write %d", ErrGap, at.Position))
	}
	at.Position, at.Operations = w.Number, at.Operations+uint64(e.Charge())
	if second := uint64(time / microseconds); second != at.Second {
		at.Second, at.Searched = second, 0
	}
	t := transaction{Editor: ed, grant: g, writer: at, now: time, partners: map[string][]string{}}
	t.sweep(sweptPerOperation * e.Charge())
	var outcome fact.Outcome
	if ed.rules < evidence.Rules4 || ed.keepsOrder(g.ID, w) {
		outcome = t.run(w.Operations)
		outcome.Entry = e.ID
	}
	outcome.Number = w.Number
	ed.store(fact.OutcomeKey(g.ID, w.Number), outcome.Append(ed.value[:0]))
	ed.store(fact.WriterKey(g.ID), t.writer.Append(ed.value[:0]))
	return nil
}

// keepsOrder reports whether a write goes on with a run, or may begin one, which it then notes. Otherwise it only takes up its number.
func (ed *Editor) keepsOrder(app ident.Application, w *pb.Write) bool {
	if len(w.Operations) == 0 {
		return true
	}
	if evidence.Follows(w.Nonce) {
		before, err := fact.DecodeOutcome(ed.record(fact.OutcomeKey(app, w.Number-1)))
		return err == nil && before.Number == w.Number-1 && !before.Entry.IsZero() && w.Nonce == evidence.NonceAfter(before.Entry)
	}
	if began := ed.record(fact.RunKey(app)); began != nil && w.Number-binary.BigEndian.Uint64(began) <= evidence.Leap(w.Nonce) {
		return false
	}
	ed.store(fact.RunKey(app), binary.BigEndian.AppendUint64(ed.value[:0], w.Number))
	return true
}

// store writes a record. A nil value deletes it.
func (ed *Editor) store(key, value []byte) {
	if value == nil {
		ed.batch.Delete(key)
	} else {
		ed.batch.Put(key, value)
	}
	ed.changed()
}

// record returns the value under a key, or nil.
func (s *state) record(key []byte) []byte {
	value, _ := s.tree.Get(key)
	return value
}
