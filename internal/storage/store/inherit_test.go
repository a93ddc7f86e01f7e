package store

import (
	"errors"
	"testing"

	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestAnHeirKeepsTheViewAndHasPromisedNothing(t *testing.T) {
	s := newScript(2)
	disk := s.used(t)
	before := must.Get(Inspect(disk, dir, s.owner, s.Genesis))
	former := s.owner
	for range 2 { // The snapshot is still the first owner's.
		heir := Owner{former.Cluster, former.Member + 10}
		must.Pass(t, Inherit(disk, dir, former, heir, uint64(heir.Member)))
		st, state, err := Open(disk, dir, heir, s.Genesis)
		must.Pass(t, errors.Join(err, st.Close()))
		if m := state.Memory; state.Head.Header != before.Head.Header || m.Incarnation != uint64(heir.Member) || m.Counter != 0 || m.Lost != "" || state.Prepared != nil {
			t.Fatalf("it opens at block %d of %d, with the memory %v", state.Head.Header.Height, before.Head.Header.Height, m)
		}
		if _, _, err := Open(disk, dir, former, s.Genesis); !errors.Is(err, ErrForeign) || Inherit(disk, dir, former, heir, 1) == nil {
			t.Errorf("the folder is still its former owner's: %v", err)
		}
		former = heir
	}
}

func TestAnHeirOpensWhicheverFileIsEmptied(t *testing.T) {
	s := newScript(2)
	inherited, heir := s.used(t), Owner{s.owner.Cluster, 8}
	must.Pass(t, Inherit(inherited, dir, s.owner, heir, 1))
	for _, name := range must.Get(inherited.List(dir)) {
		disk := inherited.Clone()
		must.Pass(t, vfs.WriteBytes(disk, dir+"/"+name, nil))
		st, _, err := Open(disk, dir, heir, s.Genesis)
		if err != nil {
			t.Fatalf("with an empty %s: %v", name, err)
		}
		must.Pass(t, st.Close())
	}
}
