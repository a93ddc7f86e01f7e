package view

import (
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
)

// Restored reports whether a switch has yet to be surveyed after a recovery or a new key, without a read of the tree.
func (s *state) Restored(sw ident.Switch) bool {
	at := s.progress.at(sw)
	return (&fact.Stream{Position: at.Position, Surveyed: at.surveyed, Inherited: at.inherited}).Restored()
}

// openStreams gives the switches from a number on an empty stream, if they have none. The proof that one is absent would be another
// switch's, beside the hash of its flows, against which its tags could be guessed. No flow has a tag before rules 4.
func (ed *Editor) openStreams(from int) {
	if ed.rules < evidence.Rules4 {
		return
	}
	for sw := ident.Switch(from); int(sw) < ed.plan.NumSwitches(); sw++ {
		if !ed.tree.Has(fact.AppendStreamKey(ed.key[:0], sw)) {
			ed.putStream(sw, &fact.Stream{Padded: true})
		}
	}
}

func (ed *Editor) putStream(sw ident.Switch, stream *fact.Stream) {
	ed.key, ed.value = fact.AppendStreamKey(ed.key[:0], sw), stream.Append(ed.value[:0])
	ed.put()
}

// fenceStreams moves the streams of the switches from a number on past every boot that can have begun before
// the newest recovery. Nobody knows how far the lost versions had got, or which switches they had enrolled. So
// whatever was signed for them is now a replay, and each switch's next boot has a number that it has never used.
func (ed *Editor) fenceStreams(from int) {
	fence := evidence.Position{Boot: evidence.FirstBoot(ed.plan.Roster().LastRecovery)}
	for sw := ident.Switch(from); int(sw) < ed.plan.NumSwitches(); sw++ {
		at := ed.progress.at(sw)
		if at.Boot >= fence.Boot {
			continue
		}
		stream := ed.Stream(sw)
		// The stream is the secret in the hashes that other switches are shown of this one's flows.
		var salt ident.Hash
		if ed.rules >= evidence.Rules4 && stream.Generation > 0 {
			salt = ident.Sum(append(stream.Nonce[:], stream.Hash[:]...))
		}
		stream.Position, stream.Nonce, stream.Hash, stream.Surveyed = fence, [evidence.NonceSize]byte{}, salt, false
		ed.putStream(sw, &stream)
		at.Position, at.surveyed = fence, false
		ed.setProgress(sw, at)
	}
}

// markAllAbsent leaves each link unvouched until one of its ends reports, since it may have been cut in the lost time.
func (ed *Editor) markAllAbsent() {
	for sw := range ident.Switch(ed.plan.NumSwitches()) {
		if at := ed.progress.at(sw); at.Generation > 0 && !at.absent {
			ed.mark(sw, true)
		}
	}
}
