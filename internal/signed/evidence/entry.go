// Package evidence defines the entries of the log and checks their form. Whether an entry is true,
// and in its turn, is for the view to judge.
//
// An entry is one byte that gives its kind, and then a payload. The payload of a report, a write, a rejoin or a contest
// is a 64-byte signature followed by the signed message. Entries are stored and relayed as they
// were signed, and never encoded again.
package evidence

import (
	"errors"
	"fmt"
	"unsafe"

	"github.com/cairn-sdn/cairn/internal/mem/prefetch"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Kind says what an entry holds.
type Kind byte

// The kinds of entry.
const (
	KindReport Kind = 1 + iota
	// KindChange is a signed change of the plan. It is alone in its block.
	KindChange
	// KindProof is a proof that a controller lied.
	KindProof
	KindRejoin
	// KindRules moves the view to later rules. Its payload is one byte: see Rules.Entry.
	KindRules
	// KindContest says that a switch's key has two holders.
	KindContest
	// KindWrite is an application's change of its services.
	KindWrite
)

// Limits on the size of an entry, in bytes.
const (
	MaxReportSize = 32 << 10
	MaxEntrySize  = 1 << 20
)

// ErrUnknownKind is for an entry or an observation that is malformed under the rules that this program knows, but may not be under later ones.
var ErrUnknownKind = errors.New("unknown kind")

// Entry is a well-formed entry. It is immutable, and nothing in it has been verified.
type Entry struct {
	Raw []byte
	// ID is the hash of Raw.
	ID   ident.Hash
	Kind Kind
	// Body is the signed message of a report, write, rejoin or contest, and the whole payload of other kinds.
	Body []byte
	// Signature and Digest, the hash of Body, are set for those four.
	Signature []byte
	Digest    ident.Hash
	// Report, Write, Rejoin or Contest is the decoded Body.
	Report  *Report
	Write   *pb.Write
	Rejoin  *pb.Rejoin
	Contest *pb.Contest
}

// Rules returns the rules that the entry moves the view to, or 0 if it is of another kind.
func (e *Entry) Rules() Rules {
	if e.Kind != KindRules {
		return 0
	}
	return Rules(e.Body[0])
}

// wholeEntry holds a usual report in one object, for the caches' sake and the collector's.
type wholeEntry struct {
	Entry
	report      Report
	statement   [1]Statement
	observation [1][]byte
}

// Prefetch asks for an entry and its decoded report ahead of their use.
func (e *Entry) Prefetch() { prefetch.Span(unsafe.Pointer(e), int(unsafe.Sizeof(wholeEntry{}))) }

func (p *parser) parse(e *wholeEntry, raw []byte) error {
	if len(raw) == 0 || len(raw) > MaxEntrySize {
		return fmt.Errorf("an entry has 1 to %d bytes, not %d", MaxEntrySize, len(raw))
	}
	e.Raw, e.Kind, e.Body = raw, Kind(raw[0]), raw[1:]
	switch e.Kind {
	case KindChange, KindProof:
	case KindRules:
		if len(e.Body) != 1 {
			return fmt.Errorf("a version of the rules has one byte, not %d", len(e.Body))
		}
	case KindReport, KindWrite, KindRejoin, KindContest:
		if err := p.parseSigned(e); err != nil {
			return err
		}
	default:
		return fmt.Errorf("%w of entry %d", ErrUnknownKind, e.Kind)
	}
	p.hash(&e.ID, raw)
	return nil
}

func (p *parser) parseSigned(e *wholeEntry) error {
	if len(e.Raw) > MaxReportSize && e.Kind != KindWrite {
		return fmt.Errorf("the report has %d bytes; the limit is %d", len(e.Raw), MaxReportSize)
	}
	if len(e.Body) < keys.SignatureSize {
		return errors.New("the entry is too short to hold a signature")
	}
	e.Signature, e.Body = e.Body[:keys.SignatureSize], e.Body[keys.SignatureSize:]
	p.hash(&e.Digest, e.Body)
	if e.Kind == KindReport {
		e.Report, e.report.Statements, e.report.observations = &e.report, e.statement[:0], e.observation[:0]
		return e.report.parse(e.Body, p)
	}
	if e.Kind == KindWrite {
		return e.parseWrite()
	}
	if e.Kind == KindContest {
		return e.parseContest()
	}
	e.Rejoin = new(pb.Rejoin)
	if err := e.Rejoin.UnmarshalVT(e.Body); err != nil {
		return fmt.Errorf("malformed rejoin: %w", err)
	}
	return nil
}

// Wrap returns the entry of that kind that holds the payload, given in parts.
func Wrap(kind Kind, payload ...[]byte) []byte {
	size := 1
	for _, part := range payload {
		size += len(part)
	}
	raw := append(make([]byte, 0, size), byte(kind))
	for _, part := range payload {
		raw = append(raw, part...)
	}
	return raw
}

// SignReport returns the entry for a report.
func SignReport(cluster ident.Cluster, key keys.Private[keys.Switch], r *pb.Report) []byte {
	body, _ := r.MarshalVT() // It never fails.
	return Wrap(KindReport, key.Sign(keys.Report, cluster, ident.Sum(body)), body)
}

// SignRejoin returns the entry for a rejoin.
func SignRejoin(cluster ident.Cluster, key keys.Private[keys.Controller], r *pb.Rejoin) []byte {
	body, _ := r.MarshalVT() // It never fails.
	return Wrap(KindRejoin, key.Sign(keys.Rejoin, cluster, ident.Sum(body)), body)
}

// Work measures what entries cost to check and apply. A unit is roughly a microsecond of one core.
type Work int

// The work of an entry's parts, and the most that one block may hold.
const (
	SignatureWork   Work = 16
	observationWork Work = 2
	operationWork   Work = 12
	bytesPerWork         = 256
	// ReportWork is the work of a typical report, for sizing queues.
	ReportWork = 3*SignatureWork/2 + observationWork
	// MaxBlockWork keeps a block's check to about 10 ms on four cores.
	MaxBlockWork Work = 32 << 10
	// MaxBlockEntries is the most entries that MaxBlockWork pays for.
	MaxBlockEntries = int(MaxBlockWork / SignatureWork)
)

// Work returns the entry's cost. It is never more than MaxBlockWork.
func (e *Entry) Work() Work {
	w := SignatureWork + Work(len(e.Raw)/bytesPerWork)
	if r := e.Report; r != nil {
		return w + SignatureWork*Work(len(r.Links)) + observationWork*Work(len(r.observations))
	}
	if e.Write != nil {
		return w + operationWork*Work(len(e.Write.Operations))
	}
	return w + 4*SignatureWork
}
