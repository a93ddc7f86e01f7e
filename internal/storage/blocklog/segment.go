package blocklog

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"iter"

	"github.com/cairn-sdn/cairn/internal/replica/catchup"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

const (
	magic      = "CAIRNBLK"
	format     = 1
	headerSize = 2*8 + 2*4
	nameFormat = "%06d-%012d.blocks"
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

func segmentName(first durable.Place) string {
	return fmt.Sprintf(nameFormat, first.Epoch, first.Height)
}

func parseName(name string) (first durable.Place, ok bool) {
	_, err := fmt.Sscanf(name, "%d-%d", &first.Epoch, &first.Height)
	return first, err == nil && segmentName(first) == name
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
		for ours && len(rest) >= headerSize {
			blockEnd := headerSize + int64(le.Uint32(rest[16:]))
			end := blockEnd + int64(le.Uint32(rest[20:]))
			if end+crc32.Size > int64(len(rest)) || crc32.Checksum(rest[:end], castagnoli) != le.Uint32(rest[end:]) {
				return
			}
			k := catchup.Kept{
				Place: durable.Place{Epoch: le.Uint64(rest), Height: le.Uint64(rest[8:])},
				Block: rest[headerSize:blockEnd], Certificate: rest[blockEnd:end],
			}
			if rest = rest[end+crc32.Size:]; !yield(k, len(segment)-len(rest)) {
				return
			}
		}
	}
}
