package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
)

// Salvage is what an archive can give to a recovery.
type Salvage struct {
	// Head is the newest version that its blocks lead to, with a certificate that the lineage vouches for. Its View is
	// nil if there is none, and a recovery may have given it up.
	durable.Head
	// Beyond is the archive's last version, if damage cuts that off. Damaged then lists the files that are known to have any.
	Beyond  uint64
	Damaged []string
}

// Newest salvages the archive in dir. It changes nothing, so a mirror may be using the folder. Nobody can fill a gap now, so it reads
// on past damage, and may go on from any of some other versions, which it does not trust.
func Newest(disk vfs.FS, dir string, lineage *cert.Lineage, others ...durable.Head) (Salvage, error) {
	a := unopened(disk, dir)
	a.salvaging = true
	s, err := a.salvage(lineage, others)
	if err != nil {
		return Salvage{}, fmt.Errorf("the archive in %s: %w", dir, err)
	}
	return s, nil
}

func (a *Archive) salvage(lineage *cert.Lineage, others []durable.Head) (s Salvage, err error) {
	if s.Head, err = a.load(lineage); err != nil {
		return s, err
	}
	files, err := a.files()
	if err != nil {
		return s, err
	}
	for _, from := range others {
		if durable.Compare(&from.Header, &s.Header) <= 0 {
			continue
		}
		head, _, err := a.replay(context.Background(), from, files, newest)
		if certified, unsound := lineage.VerifyCommit(head.Certificate); err == nil && unsound == nil && certified == head.Header && head.Header != from.Header {
			s.Head = head
		}
	}
	for _, f := range slices.Backward(files) {
		if f.kind == logKind {
			h, _ := a.extent(f) // What cannot be read shows nothing.
			if h.end <= s.Header.Version() {
				continue
			}
			if s.Beyond = max(s.Beyond, h.end); h.sound == h.end {
				continue
			}
		} else if !a.survey.isSpoilt(f) {
			continue
		}
		s.Damaged = append(s.Damaged, f.name())
	}
	return s, nil
}

// sector is how much one failure to read may hide.
const sector = 4096

// readOn adds the frames that lie beyond a damaged header. What a switch reports could look like one, so only their blocks are of use.
func (r *logReader) readOn(size int64) error {
	raw := make([]byte, sector+headerSize-1)
	for at := r.end() + 1; at+headerSize <= size; {
		n, err := r.file.ReadAt(raw, at)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		next := at + sector
		for i := 0; i+headerSize <= n; i++ {
			if _, sound := parseFrame(raw[i:], at+int64(i), size); sound {
				if err := r.readFrom(at+int64(i), size); err != nil {
					return err
				}
				r.broken, next = true, r.end()+1
				break
			}
		}
		at = next
	}
	return nil
}
