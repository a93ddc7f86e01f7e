package blocklog

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"math"
	"slices"

	"github.com/cairn-sdn/cairn/internal/replica/catchup"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
)

const (
	magic      = "CAIRNBLK"
	format     = 1
	headerSize = 2*8 + 2*4
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// kind is how the names of a log's segments end.
type kind string

const allBlocks, planChanges kind = ".blocks", ".changes"

func (k kind) name(first durable.Place) string {
	return fmt.Sprintf("%06d-%012d%s", first.Epoch, first.Height, k)
}

func (k kind) parse(name string) (first durable.Place, ok bool) {
	_, err := fmt.Sscanf(name, "%d-%d", &first.Epoch, &first.Height)
	return first, err == nil && k.name(first) == name
}

func preface(cluster ident.Cluster) []byte {
	return append(le.AppendUint32([]byte(magic), format), cluster[:]...)
}

func appendFrame(to []byte, k catchup.Kept) []byte {
	start := len(to)
	to = le.AppendUint64(le.AppendUint64(to, k.Epoch), k.Height)
	to = le.AppendUint32(le.AppendUint32(to, uint32(len(k.Block))), uint32(len(k.Certificate)))
	to = append(append(to, k.Block...), k.Certificate...)
	return le.AppendUint32(to, crc32.Checksum(to[start:], castagnoli))
}

// frames yields a segment's blocks up to the first that is torn or damaged, each with the offset of its end.
func frames(segment, preface []byte) iter.Seq2[catchup.Kept, int] {
	return func(yield func(catchup.Kept, int) bool) {
		rest, ours := bytes.CutPrefix(segment, preface)
		for ours {
			k, size := frameAt(rest)
			if rest = rest[size:]; size == 0 || !yield(k, len(segment)-len(rest)) {
				return
			}
		}
	}
}

// endless is past every block.
var endless = durable.Place{Epoch: math.MaxUint64, Height: math.MaxUint64}

// readFrames returns those of a file's frames that are after a place, up to the first that is past last. Like frames, it stops
// at any damage. It takes memory only for what it returns, since a witness's certificate has a block looked up every second or two.
func readFrames(disk vfs.FS, path string, preface []byte, at, last durable.Place) (found []catchup.Kept, _ error) {
	f, err := disk.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	left, err := f.Size()
	if err != nil || left < int64(len(preface)) {
		return nil, err
	}
	file, frame := bufio.NewReaderSize(io.NewSectionReader(f, 0, left), 64<<10), make([]byte, len(preface))
	if _, err := io.ReadFull(file, frame); err != nil || !bytes.Equal(frame, preface) {
		return nil, err
	}
	for left -= int64(len(frame)); left >= headerSize; left -= int64(len(frame)) {
		header, err := file.Peek(headerSize)
		size := frameSize(header)
		if err != nil || size > left {
			return found, err
		}
		frame = slices.Grow(frame[:0], int(size))[:size]
		if _, err := io.ReadFull(file, frame); err != nil {
			return found, err
		}
		k, sound := frameAt(frame)
		if sound == 0 {
			break
		}
		if k.Compare(at) > 0 {
			k.Block, k.Certificate = bytes.Clone(k.Block), bytes.Clone(k.Certificate)
			if found = append(found, k); k.Compare(last) > 0 {
				break
			}
		}
	}
	return found, nil
}

// frameSize returns the size that the frame at the start of b claims, or the least that any frame has.
func frameSize(b []byte) int64 {
	if len(b) < headerSize {
		return headerSize + crc32.Size
	}
	return headerSize + int64(le.Uint32(b[16:])) + int64(le.Uint32(b[20:])) + crc32.Size
}

// frameAt decodes the frame at the start of b. Its size is 0 if it is torn or damaged.
func frameAt(b []byte) (_ catchup.Kept, size int) {
	claimed := frameSize(b)
	if claimed > int64(len(b)) || le.Uint64(b) > math.MaxUint32 { // No epoch is that high, and asking saves most checksums of junk.
		return catchup.Kept{}, 0
	}
	blockEnd, end := headerSize+int64(le.Uint32(b[16:])), claimed-crc32.Size
	if crc32.Checksum(b[:end], castagnoli) != le.Uint32(b[end:]) {
		return catchup.Kept{}, 0
	}
	return catchup.Kept{Place: placeOf(b), Block: b[headerSize:blockEnd], Certificate: b[blockEnd:end]}, int(claimed)
}

func placeOf(frame []byte) durable.Place {
	return durable.Place{Epoch: le.Uint64(frame), Height: le.Uint64(frame[8:])}
}
