package signlog

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cairn-sdn/cairn/internal/rescue"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestAKeyHasOneListUnderAllItsNames(t *testing.T) {
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	key, link := filepath.Join(t.TempDir(), "key"), filepath.Join(t.TempDir(), "key")
	must.Pass(t, os.WriteFile(key, nil, 0o600))
	must.Pass(t, os.Symlink(key, link))
	refused := func(path string, roster *cert.Roster) bool {
		return NoteOrder(path, &rescue.Order{Roster: roster, Change: &pb.EpochChange{Proof: &pb.EpochChange_Recovery{Recovery: new(pb.Recovery)}}}, false) != nil
	}
	for i, names := range [][2]string{{key, link}, {link, key}} {
		roster := &cert.Roster{Cluster: ident.Cluster{byte(i)}, Epoch: 3}
		must.Pass(t, NoteMembers(names[0], roster, ident.Hash{1}))
		if !refused(names[1], roster) {
			t.Errorf("%s signs a rival of what %s signed", names[1], names[0])
		}
	}
	roster := &cert.Roster{Cluster: ident.Cluster{9}, Epoch: 3}
	must.Pass(t, os.WriteFile(link+Suffix, fmt.Appendln(nil, roster.Cluster, roster.Epoch, ident.Hash{1}), 0o600))
	if !refused(link, roster) {
		t.Error("the list beside the link is forgotten")
	}
}

func TestAListThatHasTwoNamesGivesEachObjectionOnce(t *testing.T) {
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	t.Chdir(t.TempDir())
	roster := &cert.Roster{Epoch: 3}
	must.Pass(t, NoteMembers("./key", roster, ident.Hash{1}))
	order := &rescue.Order{Roster: roster, Change: &pb.EpochChange{Proof: &pb.EpochChange_Recovery{Recovery: new(pb.Recovery)}}}
	if objections := must.Get(Rivals("./key", order)); len(objections) != 1 {
		t.Errorf("one signature gives the objections %q", objections)
	}
}
