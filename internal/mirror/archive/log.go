package archive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/cairn-sdn/cairn/internal/replica/catchup"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	magic  = "CAIRNLOG"
	format = 1

	prefaceSize = len(magic) + 4
	headerSize  = 2*8 + 5*4
)

var (
	le         = binary.LittleEndian
	errDamaged = errors.New("a frame of the archive is damaged")
)

// header describes a frame.
type header struct {
	First, Last                 uint64
	IndexSize, BodySize         uint32
	IndexChecksum, BodyChecksum uint32
}

// frame is a header, and the place of the index that follows it.
type frame struct {
	header
	offset int64
}

func preface() []byte { return le.AppendUint32([]byte(magic), format) }

func portTag(sw, port string) uint32 { return crc32.ChecksumIEEE([]byte(sw + "\x00" + port)) }

// encodeFrame encodes the frame that holds the versions from first to last.
func encodeFrame(first, last uint64, content *pb.ArchiveFrame) []byte {
	var index []byte
	for _, l := range content.Links {
		index = le.AppendUint32(le.AppendUint32(index, portTag(l.Link.A, l.Link.APort)), portTag(l.Link.B, l.Link.BPort))
	}
	for _, run := range content.Runs {
		index = appendServiceTags(index, run)
	}
	if !slices.ContainsFunc(content.Runs, func(run *pb.CertifiedRun) bool { return slices.ContainsFunc(run.Blocks, catchup.ChangesPlan) }) {
		index = le.AppendUint32(index, 0)
	}
	body, _ := content.MarshalVT() // It never fails.
	h := header{first, last, uint32(len(index)), uint32(len(body)), crc32.ChecksumIEEE(index), crc32.ChecksumIEEE(body)}
	raw, _ := binary.Append(nil, le, h) // Its size is fixed.
	return slices.Concat(le.AppendUint32(raw, crc32.ChecksumIEEE(raw)), index, body)
}

// logReader reads a log's frames, up to the first whose header is torn or damaged.
type logReader struct {
	file   io.ReaderAt
	frames []frame
	// broken says that some lie beyond damage.
	broken bool
	// lose hears of the version before each frame that is found damaged.
	lose func(after uint64)
}

// readLog calls visit with the log at path.
func readLog(disk vfs.FS, path string, readOn bool, visit func(logReader) error) error {
	file, err := disk.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return err
	}
	r, err := newLogReader(file, size)
	if err == nil && readOn {
		err = r.readOn(size)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return visit(r)
}

func newLogReader(file io.ReaderAt, size int64) (logReader, error) {
	r := logReader{file: file, lose: func(uint64) {}}
	if size < int64(prefaceSize) {
		return r, nil
	}
	raw := make([]byte, prefaceSize)
	if _, err := file.ReadAt(raw, 0); err != nil {
		return r, err
	}
	ours, claimed := bytes.HasPrefix(raw, []byte(magic)), le.Uint32(raw[len(magic):])
	if err := r.readFrom(int64(prefaceSize), size); err != nil {
		return r, err
	}
	// No checksum covers the number. So it is believed only if frames follow, and they are not of this format.
	if ours && claimed != format && len(r.frames) == 0 && size > int64(prefaceSize) {
		return r, fmt.Errorf("archive format %d needs a newer release; this one reads format %d", claimed, format)
	}
	return r, nil
}

// readFrom adds the frames from an offset on, in a file of that size.
func (r *logReader) readFrom(offset, size int64) error {
	for raw := make([]byte, headerSize); offset+headerSize <= size; offset = r.end() {
		if _, err := r.file.ReadAt(raw, offset); err != nil {
			return err
		}
		f, sound := parseFrame(raw, offset, size)
		if !sound {
			break
		}
		r.frames = append(r.frames, f)
	}
	return nil
}

func parseFrame(raw []byte, offset, size int64) (f frame, sound bool) {
	const n = headerSize - crc32.Size
	if crc32.ChecksumIEEE(raw[:n]) != le.Uint32(raw[n:]) {
		return f, false
	}
	f.offset = offset + headerSize
	_, _ = binary.Decode(raw, le, &f.header) // Its size is fixed.
	return f, f.end() <= size
}

func (f frame) end() int64 { return f.offset + int64(f.IndexSize) + int64(f.BodySize) }

// end returns where the last frame ends.
func (r *logReader) end() int64 {
	if n := len(r.frames); n > 0 {
		return r.frames[n-1].end()
	}
	return int64(prefaceSize)
}

func (r logReader) read(f frame, offset int64, size, checksum uint32) ([]byte, error) {
	raw := make([]byte, size)
	if _, err := io.ReadFull(io.NewSectionReader(r.file, offset, int64(size)), raw); err != nil {
		return nil, err
	}
	if crc32.ChecksumIEEE(raw) != checksum {
		r.lose(f.First - 1)
		return nil, errDamaged
	}
	return raw, nil
}

// index returns the tags of the ports whose links a frame changes. Two ports may share a tag.
func (r logReader) index(f frame) (tags []uint32, _ error) {
	index, err := r.read(f, f.offset, f.IndexSize, f.IndexChecksum)
	for ; len(index) >= 4; index = index[4:] {
		tags = append(tags, le.Uint32(index))
	}
	return tags, err
}

// content is a frame's body, with its blocks in one list.
type content struct {
	blocks   []block
	links    []*pb.ArchivedLink
	outcomes []*pb.WriteOutcome
}

// block is a block, and its place in the run that makes it final.
type block struct {
	*pb.Block
	header cert.Header
	// made is the version that holds its work. That is its own, unless a recovery folded it into another.
	made  uint64
	run   *pb.CertifiedRun
	place int
}

// certificate returns the block's own, or nil if it is final through a later one.
func (b block) certificate() *pb.Certificate {
	if b.place < len(b.run.Blocks)-1 {
		return nil
	}
	return b.run.Certificate
}

func (r logReader) body(f frame) ([]byte, error) {
	return r.read(f, f.offset+int64(f.IndexSize), f.BodySize, f.BodyChecksum)
}

func (r logReader) content(f frame) (c content, err error) {
	raw, err := r.body(f)
	if err != nil {
		return c, err
	}
	var body pb.ArchiveFrame
	if err := body.UnmarshalVT(raw); err != nil {
		return c, fmt.Errorf("%w: %w", errDamaged, err)
	}
	for _, run := range body.Runs {
		for i, b := range run.Blocks {
			h, err := cert.ParseHeader(b.Header)
			if err != nil {
				return content{}, fmt.Errorf("%w: %w", errDamaged, err)
			}
			made := h.Version()
			if made < f.First || made > f.Last {
				made = f.Last
			}
			c.blocks = append(c.blocks, block{b, h, made, run, i})
		}
	}
	c.links, c.outcomes = body.Links, body.Outcomes
	return c, nil
}

// planContent returns only those of a frame's blocks that change the plan.
func (r logReader) planContent(f frame) (c content, _ error) {
	tags, err := r.index(f)
	if err != nil || len(tags)%2 != 0 { // Links come as pairs of tags, and an odd one out says that the plan stayed the same.
		return c, err
	}
	c, err = r.content(f)
	c.blocks = slices.DeleteFunc(c.blocks, func(b block) bool { return !catchup.ChangesPlan(b.Block) })
	return c, err
}

// find returns the first block with that number.
func (c content) find(version uint64) (block, bool) {
	i := slices.IndexFunc(c.blocks, func(b block) bool { return b.header.Version() == version })
	if i < 0 {
		return block{}, false
	}
	return c.blocks[i], true
}

// epoch returns that of the last block in the first frame that can be read, or 0. A recovery's frame ends in its own header.
func (r logReader) epoch() (uint64, error) {
	for _, f := range r.frames {
		if c, err := r.content(f); len(c.blocks) > 0 {
			return c.blocks[len(c.blocks)-1].header.Epoch, nil
		} else if err := unlessDamaged(err); err != nil {
			return 0, err
		}
	}
	return 0, nil
}
