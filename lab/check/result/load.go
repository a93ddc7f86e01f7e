package result

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/lab/check/ledger"
)

// records is the part of a history that the figures need. Its times are the history's own.
type records struct {
	plan  *plan.Plan
	zero  int64
	lives []*life
	// switches is by the plan's numbers. All of one switch's records are in one file.
	switches [][]*signedReport

	mu      sync.Mutex
	blocks  map[ident.Hash]*history.Block
	commits map[ident.Hash]int64 // when a controller first held the block as final
	names   map[ident.Member]string
	// thefts holds the boots that liars signed with a stolen key, by their entries' ids.
	thefts map[ident.Hash]ledger.Boot
	// locks holds the header of the highest lock at each height, and recoveries when each height
	// that a recovery kept was first held as final.
	locks      map[height]cert.Header
	recoveries map[height]int64
	// rosters holds the roster of each later epoch, and epochs when a controller first entered it.
	rosters map[uint64]*cert.Roster
	epochs  map[uint64]int64
}

type height struct{ epoch, number uint64 }

// life is what one file says about its own process.
type life struct {
	*history.Mapped
	stages                                 map[history.Stage]int64
	usage, statuses, faults, copied, wrote []*history.Record
	reads                                  []read
}

// read is a route question.
type read struct {
	asked, answered             int64
	failed, stale, linearizable bool
	// probe is the whole record of a question that follows a cut.
	probe *history.Read
}

type signedReport struct {
	entry           []byte
	id              ident.Hash
	position        evidence.Position
	signed, receipt int64
	// logged says that it is in the final log, and theft is the newest boot by a thief in an earlier block.
	logged bool
	theft  ledger.Boot
}

func newRecords() *records {
	return &records{
		blocks: map[ident.Hash]*history.Block{}, commits: map[ident.Hash]int64{}, names: map[ident.Member]string{},
		locks: map[height]cert.Header{}, recoveries: map[height]int64{}, thefts: map[ident.Hash]ledger.Boot{},
		rosters: map[uint64]*cert.Roster{}, epochs: map[uint64]int64{},
	}
}

// found reads the plan that a history begins with.
func (rec *records) found(dir string) error {
	genesis, err := os.ReadFile(filepath.Join(dir, history.PlanFile))
	if err != nil {
		return err
	}
	if rec.plan, err = plan.ParseGenesis(genesis); err != nil {
		return err
	}
	rec.name(rec.plan.Roster())
	rec.switches = make([][]*signedReport, rec.plan.NumSwitches())
	return nil
}

// load reads those of a history's files whose roles are wanted. They stay in use until close.
func (rec *records) load(dir string, wanted func(history.Role) bool) error {
	files, err := history.Files(dir)
	if err != nil {
		return err
	}
	files = slices.DeleteFunc(files, func(f history.File) bool { return !wanted(f.Role) })
	first := len(rec.lives)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	// A process that takes over some switches adds to the reports of the one before it.
	inTurn := map[string][]int{}
	for i, file := range files {
		name := file.Path
		if file.Role == history.Switches {
			name = file.Name
		}
		inTurn[name], rec.lives = append(inTurn[name], i), append(rec.lives, &life{stages: map[history.Stage]int64{}})
	}
	for _, turns := range inTurn {
		group.Go(func() (err error) {
			for _, i := range turns {
				if rec.lives[first+i].Mapped, err = files[i].Map(); err != nil {
					return err
				}
				if err := rec.scan(rec.lives[first+i]); err != nil {
					return fmt.Errorf("%s: %w", files[i].Path, err)
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, l := range rec.lives {
		rec.zero = max(rec.zero, l.stages[history.Stage_STAGE_ZERO])
	}
	if rec.zero == 0 {
		return errors.New("the history ends before time 0 of the schedule")
	}
	return nil
}

func (rec *records) close() {
	for _, l := range rec.lives {
		_ = l.Close() // It was only read.
	}
}

func (rec *records) scan(l *life) error {
	awaiting := map[uint32][]*signedReport{}
	for field, raw := range l.Records(
		history.OfSigned, history.OfReceipt, history.OfPower, history.OfRead, history.OfStatus, history.OfFault, history.OfUsage,
		history.OfMilestone, history.OfBlock, history.OfLock, history.OfCommit, history.OfEpoch, history.OfCopied, history.OfWrote,
	) {
		decode := raw.Decode
		if field == history.OfFault || field == history.OfEpoch || field == history.OfWrote {
			decode = raw.Copy // The result quotes their names.
		}
		r, err := decode()
		if err != nil {
			return err
		}
		switch kind := r.Kind.(type) {
		case *history.Record_Signed:
			if l.Role != history.Switches {
				rec.addTheft(kind.Signed.Entry)
				break // What a liar signs with a stolen key is no switch's update.
			}
			e, err := evidence.Parse(kind.Signed.Entry)
			if err != nil || e.Report == nil || int(e.Report.Switch) >= len(rec.switches) {
				return errors.Join(errors.New("a signed record holds no report of a known switch"), err)
			}
			sw, report := e.Report.Switch, &signedReport{entry: e.Raw, id: e.ID, position: e.Report.Position, signed: r.Time}
			rec.switches[sw] = append(rec.switches[sw], report)
			awaiting[uint32(sw)] = append(awaiting[uint32(sw)], report)
		case *history.Record_Receipt:
			upTo := evidence.Position{Boot: kind.Receipt.Boot, Seq: kind.Receipt.Seq}
			awaiting[kind.Receipt.Switch] = slices.DeleteFunc(awaiting[kind.Receipt.Switch], func(s *signedReport) bool {
				if s.position.Compare(upTo) <= 0 {
					s.receipt = r.Time
				}
				return s.receipt != 0
			})
		case *history.Record_Power:
			delete(awaiting, kind.Power.Switch)
		case *history.Record_Read:
			asked := read{asked: kind.Read.Asked, answered: r.Time, failed: kind.Read.Error != "", stale: kind.Read.Stale, linearizable: kind.Read.Linearizable}
			if kind.Read.Probe > 0 {
				asked.probe = kind.Read
			}
			l.reads = append(l.reads, asked)
		case *history.Record_Copied:
			l.copied = append(l.copied, r)
		case *history.Record_Wrote:
			l.wrote = append(l.wrote, r)
		case *history.Record_Status:
			l.statuses = append(l.statuses, r)
		case *history.Record_Fault:
			l.faults = append(l.faults, r)
		case *history.Record_Usage:
			l.usage = append(l.usage, r)
		case *history.Record_Milestone:
			l.stages[kind.Milestone.Stage] = r.Time
		case *history.Record_Block, *history.Record_Lock, *history.Record_Commit, *history.Record_Epoch:
			if err := rec.addToLog(r); err != nil {
				return err
			}
		}
	}
	return nil
}

func (rec *records) addTheft(entry []byte) {
	if e, err := evidence.Parse(entry); err == nil && e.Report != nil && e.Report.Seq == 0 {
		rec.mu.Lock()
		defer rec.mu.Unlock()
		rec.thefts[e.ID] = ledger.Boot{Switch: e.Report.Switch, Number: e.Report.Boot}
	}
}

func (rec *records) addToLog(r *history.Record) error {
	rec.mu.Lock()
	defer rec.mu.Unlock()
	switch kind := r.Kind.(type) {
	case *history.Record_Block:
		if _, err := cert.ParseHeader(kind.Block.Header); err != nil {
			return err
		}
		rec.blocks[ident.Sum(kind.Block.Header)] = kind.Block
	case *history.Record_Lock:
		h, err := cert.ParseHeader(kind.Lock.Header)
		if err != nil {
			return err
		}
		if at := (height{h.Epoch, h.Height}); h.Term >= rec.locks[at].Term {
			rec.locks[at] = h
		}
	case *history.Record_Commit:
		keepFirst(rec.commits, ident.Sum(kind.Commit.Header), r.Time)
	case *history.Record_Epoch:
		roster, err := cert.ParseRoster(rec.plan.Cluster(), kind.Epoch.Roster)
		if err != nil {
			return err
		}
		rec.name(roster)
		rec.rosters[roster.Epoch] = roster
		keepFirst(rec.epochs, roster.Epoch, r.Time)
		if kind.Epoch.GetRecovery() != nil {
			keepFirst(rec.recoveries, height{roster.Epoch - 1, roster.Kept()}, r.Time)
		}
	}
	return nil
}

func keepFirst[K comparable](times map[K]int64, key K, at int64) {
	if times[key] == 0 || at < times[key] {
		times[key] = at
	}
}

func (rec *records) name(roster *cert.Roster) {
	for _, m := range roster.Members {
		rec.names[m.ID] = m.Name
	}
}

// at converts a time of the history to one of the schedule.
func (rec *records) at(micros int64) time.Duration {
	return time.Duration(micros-rec.zero) * time.Microsecond
}

// loadTime runs from the first switch's boot until the last has all of its state certified.
func (rec *records) loadTime() time.Duration {
	var first, last int64
	for _, l := range rec.lives {
		if started := l.stages[history.Stage_STAGE_STARTED]; l.Role == history.Switches && started < rec.zero {
			first, last = min(cmp.Or(first, started), started), max(last, l.stages[history.Stage_STAGE_LOADED])
		}
	}
	return max(0, rec.at(last)-rec.at(first))
}

// streams returns each switch's reports in the final log, at the switch's place in the network.
func (rec *records) streams(n *netfile.Network) [][]ledger.Report {
	streams := make([][]ledger.Report, len(n.Switches))
	for i, sw := range n.Switches {
		id, known := rec.plan.Named(sw.Name)
		if !known {
			continue
		}
		for _, s := range rec.switches[id] {
			if !s.logged {
				continue
			}
			report := ledger.Report{Entry: s.entry, Signed: rec.at(s.signed), Receipt: ledger.Never, Theft: s.theft}
			if s.receipt != 0 {
				report.Receipt = rec.at(s.receipt)
			}
			streams[i] = append(streams[i], report)
		}
	}
	return streams
}
