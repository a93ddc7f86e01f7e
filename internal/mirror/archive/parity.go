package archive

import (
	"bufio"
	"bytes"
	"crypto/subtle"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"

	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
)

// No block leads to the oldest view, and pruning can make any view the oldest. So each has parity beside it.

const (
	paritySuffix = ".parity"
	// The parity has one sector for so many of the view's. Up to leastParity sectors, it has one for each.
	parityShare, leastParity = 16, 256
)

// parity can restore one bad sector of a file in each stripe. Sectors go to the stripes in turn, so one stretch of damage
// may be as long as all the stripes together.
type parity struct {
	size      int64
	checksums []byte // of each sector
	stripes   []byte // the exclusive or of each one's sectors
}

// parityLayout returns how many sectors and stripes a file of that size has.
func parityLayout(size int64) (sectors, stripes int64) {
	sectors = (size + sector - 1) / sector
	return sectors, min(sectors, max(sectors/parityShare, leastParity))
}

// add adds sector i to its stripe, or takes it out again. It returns the stripe.
func (p parity) add(i int, content []byte) []byte {
	stripe := p.stripes[i*sector%len(p.stripes):][:sector]
	subtle.XORBytes(stripe, stripe, content)
	return stripe
}

func (p parity) bytes() []byte {
	return slices.Concat(le.AppendUint64(nil, uint64(p.size)), p.checksums, p.stripes)
}

func parseParity(raw []byte) (p parity, ok bool) {
	const head = 8
	if len(raw) < head || le.Uint64(raw) > uint64(len(raw))*2*parityShare {
		return p, false
	}
	p.size, raw = int64(le.Uint64(raw)), raw[head:]
	sectors, stripes := parityLayout(p.size)
	if int64(len(raw)) != sectors*crc32.Size+stripes*sector {
		return p, false
	}
	p.checksums, p.stripes = raw[:sectors*crc32.Size], raw[sectors*crc32.Size:]
	return p, true
}

func parityOf(file vfs.File) (p parity, err error) {
	if p.size, err = file.Size(); err != nil {
		return p, err
	}
	sectors, stripes := parityLayout(p.size)
	p.stripes = make([]byte, stripes*sector)
	r, buffer := bufio.NewReaderSize(io.NewSectionReader(file, 0, p.size), leastParity*sector), make([]byte, sector)
	for i := range sectors {
		content := buffer[:min(sector, p.size-i*sector)]
		if _, err := io.ReadFull(r, content); err != nil {
			return p, err
		}
		p.checksums = le.AppendUint32(p.checksums, crc32.ChecksumIEEE(content))
		p.add(int(i), content)
	}
	return p, nil
}

// restore returns what the file held, unless a stripe has lost more than one sector. It uses the parity up.
func (p parity) restore(file io.ReaderAt) ([]byte, error) {
	whole := make([]byte, p.size)
	sectors := slices.Collect(slices.Chunk(whole, sector))
	var bad []int
	for i, content := range sectors { // One by one, since a read ends at a bad sector.
		if _, err := file.ReadAt(content, int64(i)*sector); err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
		if p.add(i, content); crc32.ChecksumIEEE(content) != le.Uint32(p.checksums[i*crc32.Size:]) {
			bad = append(bad, i)
		}
	}
	for _, i := range bad { // Each stripe now holds just the bits that have changed.
		subtle.XORBytes(sectors[i], sectors[i], p.add(i, nil))
	}
	return whole, nil
}

// saveView writes a view and its parity.
func (a *Archive) saveView(view *snapshot.Snapshot, path string) error {
	if err := view.Save(a.disk, path); err != nil {
		return err
	}
	_ = a.protect(path) // The view is saved. Once no log leads to it, the scrub tries again and reports a failure.
	return nil
}

// protect writes a sound view's parity, unless that is there and sound too.
func (a *Archive) protect(path string) error {
	file, err := a.disk.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	p, err := parityOf(file)
	if err != nil {
		return err
	}
	raw := p.bytes()
	if stored, _ := vfs.ReadFile(a.disk, path+paritySuffix); bytes.Equal(stored, raw) { // One that cannot be read is written again.
		return nil
	}
	return vfs.WriteBytes(a.disk, path+paritySuffix, raw)
}

// readView reads a view, with the help of its parity if need be. It then also returns what the file should hold.
func (a *Archive) readView(path string) (_ snapshot.Snapshot, restored []byte, _ error) {
	s, damage := snapshot.Load(a.disk, path)
	if !errors.Is(damage, snapshot.ErrDamaged) {
		return s, nil, damage
	}
	raw, err := vfs.ReadFile(a.disk, path+paritySuffix)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return s, nil, err
	}
	p, ok := parseParity(raw)
	if !ok {
		return s, nil, damage
	}
	file, err := a.disk.Open(path)
	if err != nil {
		return s, nil, err
	}
	defer file.Close()
	if restored, err = p.restore(file); err != nil {
		return s, nil, err
	}
	s, err = snapshot.Read(bytes.NewReader(restored)) // This checks every byte, whatever the parity held.
	return s, restored, err
}
