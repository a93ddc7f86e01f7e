package snapshot

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func sample(t testing.TB) (Snapshot, []byte) {
	c := chain.New(3, 1)
	head, above := c.Next(4, 5).Head, c.Next(1, 1)
	s := Snapshot{Segment: 5, Member: 2, State: durable.State{
		Head: head, Lineage: c.Lineage, Memory: &pb.Memory{Incarnation: 1, Counter: 9}, Lock: above.Lock, Blocks: []*pb.Block{above.Block},
	}}
	var b bytes.Buffer
	must.Pass(t, s.Write(&b))
	return s, b.Bytes()
}

func TestRoundTrip(t *testing.T) {
	want, raw := sample(t)
	got, err := Read(bytes.NewReader(raw))
	must.Pass(t, err)
	var again bytes.Buffer
	must.Pass(t, got.Write(&again))
	if got.Head.View.Root() != want.Head.Header.Root || got.Head.View.Version() != 1 || !bytes.Equal(again.Bytes(), raw) {
		t.Fatal("the snapshot came back different")
	}
}

func TestEveryAlteredOrMissingByteIsRejected(t *testing.T) {
	_, raw := sample(t)
	for i := range raw {
		altered := bytes.Clone(raw)
		altered[i] ^= 1 << (i % 8)
		for _, bad := range [][]byte{altered, raw[:i]} {
			if _, err := Read(bytes.NewReader(bad)); !errors.Is(err, ErrDamaged) {
				t.Fatalf("byte %d of %d: %v", i, len(bad), err)
			}
		}
	}
}

func TestNewerFormatIsNotDamage(t *testing.T) {
	_, raw := sample(t)
	raw[len(magic)] = formatSeries + 1
	withChecksum(raw[:prefaceSize])
	if _, err := Read(bytes.NewReader(raw)); err == nil || errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), "newer release") {
		t.Fatal(err)
	}
}

func FuzzRead(f *testing.F) {
	_, raw := sample(f)
	end := prefaceSize + 4 + int(le.Uint32(raw[prefaceSize-4:]))
	f.Add(raw[prefaceSize+4:end], raw[end+4:])
	f.Fuzz(func(t *testing.T, manifest, tree []byte) {
		preface := le.AppendUint32(le.AppendUint32([]byte(magic), formatWhole), uint32(len(manifest)))
		framed := bytes.Join([][]byte{withChecksum(preface), withChecksum(bytes.Clone(manifest)), tree}, nil)
		for _, input := range [][]byte{manifest, framed} {
			if s, err := Read(bytes.NewReader(input)); err == nil && s.Head.View.Root() != s.Head.Header.Root {
				t.Fatal("the view is not that of its header")
			}
		}
	})
}
