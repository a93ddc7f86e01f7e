package check

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"math"
	"runtime"
	"slices"
	"sort"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/lab/workload"
)

// never is later than any record.
const never = math.MaxInt64

// record is an index of a history. The records stay in their files, and are decoded for each use.
type record struct {
	files []*file
	// reports holds the entries that switches signed, by id.
	reports map[hash][]byte
	blocks  map[hash]*block
	// faults holds each controller's faults, in order of time, and struck their times by action.
	faults map[string][]*history.Record
	struck map[strike][]int64

	// mu guards blocks while the files are indexed, and malformed.
	mu sync.Mutex
	// malformed is about the first record that could not be decoded.
	malformed error
}

type strike struct {
	controller string
	action     workload.Action
}

// file is one life of one party.
type file struct {
	*history.Mapped
	// reports holds those that it signed. Once they are indexed, only counterfeits are left: the
	// reports in a file that is not the switches'.
	reports []signedReport
	faults  []*history.Record
	// ended says that the party stopped in good order, so that its file is whole.
	ended bool
	// certified is the highest version for which a switch in the file held a commit certificate.
	certified uint64
}

type signedReport struct {
	id    hash
	entry []byte
}

// load indexes a history. The caller must call close, also after an error.
func load(dir string) (*record, error) {
	r := &record{blocks: map[hash]*block{}, faults: map[string][]*history.Record{}, struck: map[strike][]int64{}}
	list, err := history.Files(dir)
	if err != nil {
		return r, err
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, listed := range list {
		f := new(file)
		r.files = append(r.files, f)
		group.Go(func() (err error) {
			if f.Mapped, err = listed.Map(); err != nil {
				return err
			}
			return r.scan(f)
		})
	}
	if err := group.Wait(); err != nil {
		return r, err
	}
	r.indexReports()
	r.indexFaults()
	return r, nil
}

func (r *record) close() error {
	errs := []error{r.malformed}
	for _, f := range r.files {
		errs = append(errs, f.Close())
	}
	return errors.Join(errs...)
}

func byTime(a, b *history.Record) int { return cmp.Compare(a.Time, b.Time) }

func (r *record) scan(f *file) error {
	for _, rec := range r.of(f, history.OfSigned, history.OfBlock, history.OfFault, history.OfMilestone) {
		switch kind := rec.Kind.(type) {
		case *history.Record_Signed:
			f.reports = append(f.reports, signedReport{sha256.Sum256(kind.Signed.GetEntry()), kind.Signed.GetEntry()})
		case *history.Record_Block:
			if err := r.addBlock(kind.Block, storing{f.Name, rec.Time}); err != nil {
				return fmt.Errorf("%s: the record at %d: %w", f.Path, rec.Time, err)
			}
		case *history.Record_Fault:
			f.faults = append(f.faults, rec)
		case *history.Record_Milestone:
			f.ended = kind.Milestone.GetStage() == history.Stage_STAGE_STOPPED
		}
	}
	return nil
}

func (r *record) addBlock(body *history.Block, by storing) error {
	id := sha256.Sum256(body.GetHeader())
	r.mu.Lock()
	defer r.mu.Unlock()
	if b := r.blocks[id]; b != nil {
		b.stored, b.storings = min(b.stored, by.at), append(b.storings, by)
		return nil
	}
	b, err := parseBlock(body.GetHeader())
	if err == nil {
		b.body, b.stored, b.storings, r.blocks[id] = body, by.at, []storing{by}, b
	}
	return err
}

// header returns the block with that header. All who name a recorded block share one.
func (r *record) header(raw []byte) (*block, error) {
	if b := r.blocks[sha256.Sum256(raw)]; b != nil {
		return b, nil
	}
	return parseBlock(raw)
}

func (r *record) indexReports() {
	total := 0
	for _, f := range r.files {
		total += len(f.reports)
	}
	r.reports = make(map[hash][]byte, total)
	for _, f := range r.files {
		if f.Role == history.Switches {
			for _, report := range f.reports {
				r.reports[report.id] = report.entry
			}
			f.reports = nil
		}
	}
}

func (r *record) indexFaults() {
	var all []*history.Record
	for _, f := range r.files {
		all = append(all, f.faults...)
	}
	slices.SortStableFunc(all, byTime)
	for _, rec := range all {
		s := strike{rec.GetFault().GetController(), workload.Action(rec.GetFault().GetAction())}
		r.faults[s.controller], r.struck[s] = append(r.faults[s.controller], rec), append(r.struck[s], rec.Time)
	}
}

// decode returns what it can of a record. If that is not all, the check ends with an error.
func (r *record) decode(raw history.Raw) *history.Record {
	rec, err := raw.Decode()
	if err != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.malformed = cmp.Or(r.malformed, fmt.Errorf("the record at %d is malformed: %w", rec.Time, err))
	}
	return rec
}

// of returns a file's records of these kinds, or of all if none is named.
func (r *record) of(f *file, kinds ...history.Field) iter.Seq2[history.Raw, *history.Record] {
	return func(yield func(history.Raw, *history.Record) bool) {
		for _, raw := range f.Records(kinds...) {
			if !yield(raw, r.decode(raw)) {
				return
			}
		}
	}
}

// by returns the files of a role.
func (r *record) by(role history.Role) []*file {
	return slices.DeleteFunc(slices.Clone(r.files), func(f *file) bool { return f.Role != role })
}

// each visits the records of these kinds in all files of a role.
func (r *record) each(role history.Role, visit func(*file, *history.Record), kinds ...history.Field) {
	for _, f := range r.by(role) {
		for _, rec := range r.of(f, kinds...) {
			visit(f, rec)
		}
	}
}

// lastFault returns when an action last hit a controller, up to a time, or -1.
func (r *record) lastFault(name string, action workload.Action, until int64) int64 {
	times := r.struck[strike{name, action}]
	if i := sort.Search(len(times), func(i int) bool { return times[i] > until }); i > 0 {
		return times[i-1]
	}
	return -1
}

// lying reports whether a controller was a liar at a time.
func (r *record) lying(name string, at int64) bool {
	return r.lastFault(name, workload.StartLie, at) > r.lastFault(name, workload.Honest, at)
}

// hasLied reports whether a controller had ever been a liar by a time.
func (r *record) hasLied(name string, at int64) bool {
	return r.lastFault(name, workload.StartLie, at) >= 0
}
