package view

import (
	"encoding/binary"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
)

// acknowledged returns the block time up to which a switch has taken all its decisions, as agents of rules 3 said. It believes
// nothing that is ahead of now, as a record is once block time has been set back.
func (s *state) acknowledged(sw ident.Switch, now int64) int64 {
	value, ok := s.tree.GetInto(make([]byte, 0, 8), fact.AppendBarrierKey(make([]byte, 0, 8), sw))
	if !ok || int64(binary.BigEndian.Uint64(value)) > now {
		return 0
	}
	return int64(binary.BigEndian.Uint64(value))
}

// acknowledge takes in a report's answer to a barrier, in a block of that time.
func (ed *Editor) acknowledge(r *evidence.Report, now int64) {
	if r.Acknowledged > 0 && r.Acknowledged <= now && r.Acknowledged > ed.acknowledged(r.Switch, now) {
		ed.key, ed.value = fact.AppendBarrierKey(ed.key[:0], r.Switch), binary.BigEndian.AppendUint64(ed.value[:0], uint64(r.Acknowledged))
		ed.put()
	}
}
