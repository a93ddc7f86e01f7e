package view

import (
	"fmt"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Nobody can tell which of two holders of a key is the switch, but either can say that there are two. That word
// has no place in the stream, so no boot voids it. It names the key's generation, so it ends with the key.

// Contested lists the unrevoked switches whose present keys are contested.
func (v *View) Contested() (contested []ident.Switch) {
	for sw := range ident.Switch(v.plan.NumSwitches()) {
		if v.IsContested(sw) && !v.plan.Switch(sw).Revoked {
			contested = append(contested, sw)
		}
	}
	return contested
}

// IsContested reports whether a switch's present key has two holders.
func (s *state) IsContested(sw ident.Switch) bool { return s.progress.at(sw).contested }

func (s *state) screenContest(c *pb.Contest) error {
	sw := ident.Switch(c.Switch)
	switch enrolled := s.plan.Switch(sw); {
	case !enrolled.HasKey(c.Generation) || enrolled.Revoked || s.progress.at(sw).Generation == 0:
		return contestError(c, ErrNotEnrolled)
	case c.Generation < enrolled.Generation || s.IsContested(sw):
		return contestError(c, ErrReplayed)
	}
	return nil
}

func (s *state) verifyContest(e *evidence.Entry) error {
	switch c := e.Contest; {
	case !s.plan.Switch(ident.Switch(c.Switch)).HasKey(c.Generation):
		return contestError(c, ErrNotEnrolled)
	case !s.plan.SwitchKey(ident.Switch(c.Switch), c.Generation).Verify(keys.Contest, s.plan.Cluster(), e.Digest, e.Signature):
		return contestError(c, ErrForged)
	}
	return nil
}

func contestError(c *pb.Contest, cause error) error {
	return fmt.Errorf("contest of key %d of switch number %d: %w", c.Generation, c.Switch, cause)
}

func (ed *Editor) applyContest(c *pb.Contest) error {
	if err := ed.screenContest(c); err != nil {
		return err
	}
	ed.setContested(ident.Switch(c.Switch), true)
	return nil
}

// setContested begins a contest, or ends whatever the last key had. A thief may have held that key, so its flows stay in doubt until a survey.
func (ed *Editor) setContested(sw ident.Switch, contested bool) {
	at, stream := ed.progress.at(sw), ed.Stream(sw)
	at.contested, stream.Contested = contested, contested
	at.inherited, stream.Inherited = !contested, !contested
	ed.setProgress(sw, at)
	ed.key, ed.value = fact.AppendStreamKey(ed.key[:0], sw), stream.Append(ed.value[:0])
	if ed.put(); ed.keepsLinks() {
		ed.reassessSwitch(sw)
	}
}
