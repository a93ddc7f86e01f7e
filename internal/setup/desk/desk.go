// Package desk keeps a receipt of each change of the plan that cairnctl has seen certified. The receipts outlive the
// controllers' disks, so a recovery can tell what it would lose.
package desk

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// Suffix ends a receipt's name.
	Suffix = ".receipt"
	format = 1
	// most is how many receipts a desk keeps. The oldest go first.
	most    = 1000
	maxSize = 64 << 20
)

// Receipt shows a version certified. That it holds the change is the desk's word.
type Receipt struct {
	Lineage     *cert.Lineage
	Certificate *pb.Certificate
	Header      cert.Header
	Change      *plan.Change
}

// Folder holds one reader's receipts for one cluster.
type Folder string

// Of returns the folder of a reader, which is beside its trust file.
func Of(reader *config.Client) Folder {
	return Folder(filepath.Join(filepath.Dir(reader.Trust), "receipts", fmt.Sprintf("%.12s", reader.Lineage.Cluster())))
}

// Parse decodes a receipt, and checks its certificate against the trust file in it.
func Parse(raw []byte) (r Receipt, err error) {
	var wire pb.ChangeReceipt
	if err := wire.UnmarshalVT(raw); err != nil || wire.Format != format {
		return r, errors.New("not a receipt, or damaged, or of a later release")
	}
	if r.Lineage, err = cert.ParseLineage(wire.Trust); err != nil {
		return r, err
	}
	if r.Header, err = r.Lineage.VerifyCommit(wire.Certificate); err != nil {
		return r, err
	}
	r.Certificate = wire.Certificate
	r.Change, err = plan.ParseChange(wire.Change)
	return r, err
}

// Read reads the receipt in a file.
func Read(path string) (Receipt, error) {
	raw, err := config.ReadFile(path, maxSize)
	if err != nil {
		return Receipt{}, err
	}
	r, err := Parse(raw)
	if err != nil {
		return r, fmt.Errorf("%s: %w", path, err)
	}
	return r, nil
}

// Paths lists the receipts, oldest first.
func (f Folder) Paths() (paths []string) {
	entries, _ := os.ReadDir(string(f)) // A desk that has changed nothing has no folder.
	for _, e := range entries {
		if filepath.Ext(e.Name()) == Suffix {
			paths = append(paths, filepath.Join(string(f), e.Name()))
		}
	}
	return paths
}

// Newest returns the certificate of the newest receipt, or nil if there is none that can be read. If the cluster cannot
// know its signers, it returns the certificate with which they parted from the cluster.
func (f Folder) Newest(known *cert.Lineage) *pb.Certificate {
	paths := f.Paths()
	if len(paths) == 0 {
		return nil
	}
	r, err := Read(paths[len(paths)-1])
	if err != nil { // A recovery reports a damaged one.
		return nil
	}
	if parted := r.parting(known).GetCertificate(); parted != nil {
		return parted
	}
	return r.Certificate
}

// Keep durably adds a receipt, given the contents of a trust file and the certificate of a version that holds the change.
func (f Folder) Keep(trust []byte, certificate *pb.Certificate, change *plan.Change) error {
	raw, _ := (&pb.ChangeReceipt{Format: format, Trust: trust, Certificate: certificate, Change: change.Bytes()}).MarshalVT() // It never fails.
	r, err := Parse(raw)
	if err != nil {
		return err
	}
	name := fmt.Sprintf("%06d-%020d-%.12s%s", r.Header.Epoch, r.Header.Version(), change.Digest(), Suffix)
	if err := store(filepath.Join(string(f), name), raw); err != nil {
		return err
	}
	if paths := f.Paths(); len(paths) > most {
		return os.Remove(paths[0])
	}
	return nil
}
