package signlog

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/rescue"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestNoOrderStartsAnEpochThatAChangeOfMembersMayHaveStarted(t *testing.T) {
	ours, theirs := ident.Cluster{1}, ident.Cluster{2}
	for _, c := range []struct {
		cluster                  ident.Cluster
		epoch                    uint64
		lossless, force, refused bool
	}{
		{cluster: ours, epoch: 3, refused: true},
		{cluster: ours, epoch: 2, refused: true},
		{cluster: ours, epoch: 2, lossless: true, refused: true},
		{cluster: ours, epoch: 3, lossless: true},
		{cluster: ours, epoch: 3, force: true},
		{cluster: ours, epoch: 4},
		{cluster: theirs, epoch: 3},
	} {
		key := filepath.Join(t.TempDir(), "key")
		for draft := range byte(2) {
			must.Pass(t, NoteMembers(key, &cert.Roster{Cluster: ours, Epoch: 3}, ident.Hash{draft}))
		}
		order := &rescue.Order{
			Roster: &cert.Roster{Cluster: c.cluster, Epoch: c.epoch},
			Change: &pb.EpochChange{Proof: &pb.EpochChange_Recovery{Recovery: new(pb.Recovery)}},
		}
		if c.lossless {
			order.Roster.Terms = new(pb.RecoveryTerms)
		}
		if err := NoteOrder(key, order, c.force); (err != nil) != c.refused || c.refused && !strings.Contains(err.Error(), "newer trust file") {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestAKeyBesideWhichNothingCanBeWrittenSignsAndIsRemembered(t *testing.T) {
	t.Setenv("XDG_CONFIG_HOME", filepath.Join(t.TempDir(), "config"))
	const piped = "/dev/fd/63" // Even root can make no file there.
	roster := &cert.Roster{Epoch: 3}
	must.Pass(t, NoteMembers(piped, roster, ident.Hash{1}))
	order := &rescue.Order{Roster: roster, Change: &pb.EpochChange{Proof: &pb.EpochChange_Recovery{Recovery: new(pb.Recovery)}}}
	if err := NoteOrder(piped, order, false); err == nil || !strings.Contains(err.Error(), "newer trust file") {
		t.Errorf("a rival order: %v", err)
	}
}

func TestNoForceSignsASecondLosslessOrderOnTheSameSeal(t *testing.T) {
	for _, c := range []struct {
		first, second string
		lossUntil     int64
		refused       bool
	}{{"A", "A", 0, true}, {"A", "A", 1, false}, {"A", "B", 0, false}, {rescue.Running, rescue.Running, 0, false}} {
		key := filepath.Join(t.TempDir(), "key")
		sign := func(version uint64, token string) error {
			return NoteOrder(key, &rescue.Order{
				Roster: &cert.Roster{Epoch: 2, Terms: &pb.RecoveryTerms{LossUntil: c.lossUntil}}, Seals: map[uint32]string{4: token},
				Change: &pb.EpochChange{Proof: &pb.EpochChange_Recovery{Recovery: &pb.Recovery{Version: version}}},
			}, true)
		}
		must.Pass(t, sign(1, c.first))
		must.Pass(t, sign(1, c.first))
		if err := sign(2, c.second); (err != nil) != c.refused {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
