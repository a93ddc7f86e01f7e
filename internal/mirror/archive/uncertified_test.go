package archive

import (
	"errors"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/lab/kit/memfs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// The archive that lent the view of version 8 had that block in the middle of a run, so it had no certificate to lend.
func TestAViewWithNoCertificateIsProvedByTheBlocksAfterIt(t *testing.T) {
	s := newStory()
	lent, next := s.steps[4].From, s.steps[4]
	lent.Certificate = nil
	for name, keep := range map[string]func(*Patch) error{
		"a log": func(p *Patch) error { return p.Append(next) },
		"loose blocks": func(p *Patch) error {
			_, err := p.KeepLoose(next.Run)
			return err
		},
	} {
		a, _, err := Open(memfs.New(), dir, s.Lineage, DefaultStretch)
		must.Pass(t, err)
		a.Leap(lent, s.Lineage)
		a.Leap(s.Head, s.Lineage)
		if !slices.Contains(s.lacking(t, a), 8) {
			t.Fatal("it served a version that nothing proves")
		}
		patch := must.Get(a.Patch(lent.Place()))
		must.Pass(t, errors.Join(keep(patch), patch.Close()))
		if missing := s.lacking(t, a); slices.Contains(missing, 8) {
			t.Errorf("with %s after the view it lacks %v", name, missing)
		}
	}
}
