package store

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/lab/kit/memfs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func storedSeal(t testing.TB) []byte {
	disk := memfs.New()
	must.Pass(t, errors.Join(disk.MkdirAll("data"), SavePledges(disk, "data", []*pb.Pledge{{Start: 7, Promised: true}})))
	return must.Get(vfs.ReadFile(disk, "data/"+sealFile))
}

func TestADamagedSealStillSeals(t *testing.T) {
	whole := storedSeal(t)
	for i := range whole {
		flipped := bytes.Clone(whole)
		flipped[i] ^= 1
		for _, damaged := range [][]byte{flipped, whole[:i]} {
			if _, err := parseSeal(damaged); !errors.Is(err, ErrSealed) {
				t.Fatalf("%q: %v", damaged, err)
			}
		}
	}
}

func FuzzParseSeal(f *testing.F) {
	f.Add(storedSeal(f))
	f.Add([]byte(tokenPrefix + "order 7 00ff\n"))
	f.Add([]byte(tokenPrefix + "ABC\n"))
	f.Fuzz(func(t *testing.T, content []byte) {
		if pledges, err := parseSeal(content); err == nil && (len(pledges) != 1 || !Binding(pledges[0])) {
			t.Errorf("it seals nothing: %v", pledges)
		}
	})
}
