package store

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"slices"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/internal/storage/wal"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// sealPrefix comes before the hash of an encoded pb.Seal, and then that.
	sealPrefix = "cairn seal, format 2\n"
	// tokenPrefix comes before a random token, or the first version and the digest of an order.
	tokenPrefix = "cairn seal, format 1, token "
)

// ErrSealed refuses to run a controller whose folder is evidence in a recovery.
var ErrSealed = errors.New("it is sealed for a recovery, and must not vote again in its epoch: " +
	"run 'cairnctl recover apply' on it, or, if the recovery is abandoned, 'cairnctl recover unseal'")

// ErrSealDamaged reports a seal that may have held any pledge.
var ErrSealDamaged = fmt.Errorf("its seal is damaged, so it loses its memory at its next start; until then %w", ErrSealed)

var laterSeal = regexp.MustCompile(`^cairn seal, format ([3-9]|\d\d)`)

// Binding reports whether a pledge keeps its controller from voting.
func Binding(p *pb.Pledge) bool { return ByHand(p) || p.GetPromised() }

// ByHand reports whether a pledge was made by [Seal], and has not been lifted.
func ByHand(p *pb.Pledge) bool { return p.GetToken() != "" }

// Seal stops a folder from opening, for the sake of the named recovery. It returns what the folder holds, with a token that
// names this one unbroken sealing. Its controller must be stopped.
func Seal(disk vfs.FS, dir string, owner Owner, genesis Genesis, name string) (state durable.State, token string, err error) {
	f := folder{disk, dir, owner}
	err = f.whileLocked(func() (err error) {
		if state, err = f.inspect(genesis); err != nil {
			return err
		}
		pledges, err := Pledges(disk, dir)
		if err != nil {
			return err
		}
		if i := slices.IndexFunc(pledges, func(p *pb.Pledge) bool { return ByHand(p) && p.Name == name }); i >= 0 {
			token = pledges[i].Token
		} else {
			token = rand.Text()
			pledges = append(pledges, &pb.Pledge{Name: name, Token: token})
		}
		return SavePledges(disk, dir, pledges)
	})
	return state, token, f.explain(err)
}

// WhileLocked does some work on the folder of a stopped controller.
func WhileLocked(disk vfs.FS, dir string, work func() error) error {
	f := folder{disk: disk, dir: dir}
	return f.explain(f.whileLocked(work))
}

// Pledges returns what a folder's seal holds, oldest first.
func Pledges(disk vfs.FS, dir string) ([]*pb.Pledge, error) {
	content, err := vfs.ReadFile(disk, folder{dir: dir}.path(sealFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return parseSeal(content)
}

func parseSeal(content []byte) ([]*pb.Pledge, error) {
	if token, ok := bytes.CutPrefix(bytes.TrimSpace(content), []byte(tokenPrefix)); ok {
		p := &pb.Pledge{Promised: true}
		if _, err := fmt.Sscanf(string(token), "order %d %x", &p.Start, &p.Order); err != nil {
			p = &pb.Pledge{Token: string(token)}
		}
		return []*pb.Pledge{p}, nil
	}
	if laterSeal.Match(content) {
		return nil, fmt.Errorf("its seal needs a newer release, but %w", ErrSealed)
	}
	const hashSize = len(ident.Hash{})
	var seal pb.Seal
	rest, ok := bytes.CutPrefix(content, []byte(sealPrefix))
	if !ok || len(rest) < hashSize || ident.Sum(rest[hashSize:]) != ident.Hash(rest) || seal.UnmarshalVT(rest[hashSize:]) != nil {
		return nil, ErrSealDamaged
	}
	return seal.Pledges, nil
}

// SavePledges durably replaces a folder's seal. The caller holds the folder's lock, or is its controller.
func SavePledges(disk vfs.FS, dir string, pledges []*pb.Pledge) error {
	path := folder{dir: dir}.path(sealFile)
	if len(pledges) == 0 {
		if err := vfs.RemoveIfThere(disk, path); err != nil {
			return err
		}
		return disk.SyncDir(dir)
	}
	raw, _ := (&pb.Seal{Pledges: pledges}).MarshalVT() // It never fails.
	sum := ident.Sum(raw)
	return vfs.WriteBytes(disk, path, slices.Concat([]byte(sealPrefix), sum[:], raw))
}

// OpenSealed is [Open] for those who see to it that a sealed folder casts no vote.
func OpenSealed(disk vfs.FS, dir string, owner Owner, genesis Genesis) (*Store, durable.State, error) {
	return folder{disk, dir, owner}.openIf(func() error { return nil }, genesis, wal.DefaultSegmentSize)
}

// OpenPromised is [OpenSealed], but refuses a folder that was sealed by hand.
func OpenPromised(disk vfs.FS, dir string, owner Owner, genesis Genesis) (*Store, durable.State, error) {
	f := folder{disk, dir, owner}
	return f.openIf(func() error { return f.refuse(ByHand) }, genesis, wal.DefaultSegmentSize)
}

func (f folder) refuseSealed() error { return f.refuse(Binding) }

func (f folder) refuse(sealed func(*pb.Pledge) bool) error {
	pledges, err := Pledges(f.disk, f.dir)
	if slices.ContainsFunc(pledges, sealed) {
		return ErrSealed
	}
	return err
}
