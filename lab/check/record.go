package check

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/cairn-sdn/cairn/lab/history"
	"github.com/cairn-sdn/cairn/lab/workload"
)

// never is later than any record.
const never = math.MaxInt64

// record is a whole history in memory.
type record struct {
	files []*file
	// reports holds the entries that switches signed, by id.
	reports map[hash][]byte
	blocks  map[hash]*block
	// faults holds each controller's faults, in order of time.
	faults map[string][]*history.Record
}

// file is one life of one party.
type file struct {
	history.File
	reports []signedReport
	blocks  []*block
	// counterfeits holds the reports in a file that is not the switches'.
	counterfeits []signedReport
	// records holds the other records that the checker has a use for, in order.
	records []*history.Record
	// certified is the highest version for which a switch in the file held a commit certificate.
	certified uint64
}

type signedReport struct {
	id    hash
	entry []byte
}

func load(dir string) (*record, error) {
	list, err := history.Files(dir)
	if err != nil {
		return nil, err
	}
	r := &record{reports: map[hash][]byte{}, blocks: map[hash]*block{}, faults: map[string][]*history.Record{}}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, listed := range list {
		f := &file{File: listed}
		r.files = append(r.files, f)
		group.Go(func() error { return f.Scan(f.keep) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for _, f := range r.files {
		r.index(f)
	}
	for _, faults := range r.faults {
		slices.SortStableFunc(faults, byTime)
	}
	return r, nil
}

func byTime(a, b *history.Record) int { return cmp.Compare(a.Time, b.Time) }

func (f *file) keep(rec *history.Record) error {
	switch kind := rec.Kind.(type) {
	case *history.Record_Sent, *history.Record_Refusal, *history.Record_Usage, *history.Record_Offence:
	case *history.Record_Signed:
		f.reports = append(f.reports, signedReport{sha256.Sum256(kind.Signed.GetEntry()), kind.Signed.GetEntry()})
	case *history.Record_Block:
		b, err := parseBlock(kind.Block.GetHeader())
		if err != nil {
			return fmt.Errorf("the record at %d: %w", rec.Time, err)
		}
		b.body = kind.Block
		f.blocks = append(f.blocks, b)
	default:
		f.records = append(f.records, rec)
	}
	return nil
}

// ended reports whether the party stopped in good order, so that its file is whole.
func (f *file) ended() bool {
	return len(f.records) > 0 && f.records[len(f.records)-1].GetMilestone().GetStage() == history.Stage_STAGE_STOPPED
}

func (r *record) index(f *file) {
	if f.Role != history.Switches {
		f.counterfeits, f.reports = f.reports, nil
	}
	for _, report := range f.reports {
		r.reports[report.id] = report.entry
	}
	for _, b := range f.blocks {
		if r.blocks[b.hash] == nil {
			r.blocks[b.hash] = b
		}
	}
	f.reports, f.blocks = nil, nil
	for _, rec := range f.records {
		if fault := rec.GetFault(); fault != nil {
			r.faults[fault.Controller] = append(r.faults[fault.Controller], rec)
		}
	}
}

// each visits the records of all files of a role.
func (r *record) each(role history.Role, visit func(*file, *history.Record)) {
	for _, f := range r.files {
		if f.Role == role {
			for _, rec := range f.records {
				visit(f, rec)
			}
		}
	}
}

// lastFault returns when an action last hit a controller, up to a time, or -1.
func (r *record) lastFault(name string, action workload.Action, until int64) int64 {
	last := int64(-1)
	for _, rec := range r.faults[name] {
		if rec.Time <= until && rec.GetFault().Action == string(action) {
			last = rec.Time
		}
	}
	return last
}

// lying reports whether a controller was a liar at a time.
func (r *record) lying(name string, at int64) bool {
	return r.lastFault(name, workload.StartLie, at) > r.lastFault(name, workload.Honest, at)
}

// hasLied reports whether a controller had ever been a liar by a time.
func (r *record) hasLied(name string, at int64) bool {
	return r.lastFault(name, workload.StartLie, at) >= 0
}
