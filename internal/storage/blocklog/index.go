package blocklog

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/catchup"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	indexName = "blocks.index"
	// doubtFor is how long the archives get to make themselves known again.
	doubtFor = 7 * 24 * time.Hour
)

var errIndex = errors.New("is damaged; the controller writes it again at its next checkpoint")

// readIndex returns nil if there is none.
func readIndex(disk vfs.FS, dir string, cluster ident.Cluster) (*pb.KeptIndex, error) {
	path := filepath.Join(dir, indexName)
	content, err := vfs.ReadFile(disk, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	for k := range frames(content, preface(cluster)) {
		if index := new(pb.KeptIndex); index.UnmarshalVT(k.Block) == nil {
			return index, nil
		}
	}
	return new(pb.KeptIndex), fmt.Errorf("%s %w", path, errIndex)
}

// syncedSizes returns the bytes of each segment that an index vouches for, by name.
func syncedSizes(index *pb.KeptIndex) map[string]int64 {
	sizes := map[string]int64{}
	for _, f := range index.GetFiles() {
		sizes[f.Name] = f.Size
	}
	return sizes
}

// Begin must come before the first Add. A log with no index, in a folder that has a past, does not know the archives: it is of a
// release from before the claims, or comes from a backup. It is then in Doubt.
func (l *Log) Begin(now time.Time, hasPast bool) error {
	if !l.unindexed {
		return nil
	}
	if hasPast {
		l.Doubt(now)
		l.blocks.retention = nil
	}
	return unlessFull(l.record())
}

// Doubt has the log keep whatever blocks it has room for, for doubtFor, since an archive that has no claim may yet ask for them.
func (l *Log) Doubt(since time.Time) {
	l.doubtUntil.Store(max(l.doubtUntil.Load(), since.Add(doubtFor).UnixMicro()))
}

// Claim is an archive's claim, and when it came by this machine's clock.
type Claim struct {
	*pb.ArchiveClaim
	Came time.Time
}

// claimsIn reads an index. An earlier release's has only the archives' own dates.
func claimsIn(index *pb.KeptIndex) (claims []Claim) {
	for i, c := range index.GetClaims() {
		came := c.Time
		if i < len(index.ClaimsCame) {
			came = index.ClaimsCame[i]
		}
		claims = append(claims, Claim{c, time.UnixMicro(came)})
	}
	return claims
}

// Claims returns the archives' claims, as they were last set.
func (l *Log) Claims() []Claim { return *l.claims.Load() }

// SetClaims sets what the index holds from the next checkpoint on, or with now from the call's end.
func (l *Log) SetClaims(claims []Claim, now bool) error {
	if l.claims.Store(&claims); now {
		return unlessFull(l.record())
	}
	return nil
}

// record writes the index.
func (l *Log) record() error {
	l.recording.Lock()
	defer l.recording.Unlock()
	index := &pb.KeptIndex{DoubtUntil: l.doubtUntil.Load()}
	for _, c := range l.Claims() {
		index.Claims, index.ClaimsCame = append(index.Claims, c.ArchiveClaim), append(index.ClaimsCame, c.Came.UnixMicro())
	}
	for _, s := range []*series{l.blocks, l.changes} {
		s.mu.Lock()
		for _, segment := range s.segments {
			index.Files = append(index.Files, &pb.KeptFile{Name: s.kind.name(segment.first), Size: segment.synced})
		}
		s.mu.Unlock()
	}
	raw, _ := index.MarshalVT() // It never fails.
	s := l.blocks
	return s.explain(vfs.WriteBytes(s.disk, filepath.Join(s.dir, indexName), appendFrame(preface(l.cluster), catchup.Kept{Block: raw})))
}
