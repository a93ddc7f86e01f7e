package controller

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	maxOffenders = 256
	maxOffence   = 200 // characters
	// The log gets a line for each offender every logEvery at most, and logRate lines a second in all.
	logEvery = 10 * time.Second
	logRate  = 2
)

// errDoubtful marks an offence that is counted apart, as it must raise no alarm against its sender.
var errDoubtful = errors.New("perhaps only late")

// tally counts bad input by the identity that sent it. When it is full it forgets the offender that
// has been quiet longest, but never a controller, so nobody can wash a controller's record away.
type tally struct {
	isController func(who string) bool
	metrics      *metrics
	log          *slog.Logger
	lines        *rate.Limiter

	mu        sync.Mutex
	offenders map[string]*offender
}

type offender struct {
	who          string
	controller   bool
	count        uint64
	last         error
	seen, logged time.Time
}

func newTally(isController func(string) bool, m *metrics, log *slog.Logger) *tally {
	return &tally{isController: isController, metrics: m, log: log, lines: rate.NewLimiter(logRate, 10*logRate), offenders: map[string]*offender{}}
}

func (t *tally) record(who string, err error) {
	now := time.Now()
	t.mu.Lock()
	o := t.offenders[who]
	if o == nil {
		t.makeRoom()
		o = &offender{who: who, controller: t.isController(who)}
		t.offenders[who] = o
	}
	o.count, o.last, o.seen = o.count+1, err, now
	count, show := o.count, now.Sub(o.logged) > logEvery && (o.controller || t.lines.AllowN(now, 1))
	if show {
		o.logged = now
	}
	t.mu.Unlock()

	label, total := "other", t.metrics.offences
	if o.controller {
		label = who
	}
	if errors.Is(err, errDoubtful) {
		total = t.metrics.doubts
	}
	total.WithLabelValues(label).Inc()
	if show {
		t.log.Warn("refused bad input", "from", who, "count", count, "error", describe(err))
	}
}

func (t *tally) makeRoom() {
	if len(t.offenders) < maxOffenders {
		return
	}
	var quietest *offender
	for _, o := range t.offenders {
		if !o.controller && (quietest == nil || o.seen.Before(quietest.seen)) {
			quietest = o
		}
	}
	if quietest != nil {
		delete(t.offenders, quietest.who)
	}
}

// describe bounds an error's text, which may quote the offender's bytes.
func describe(err error) string {
	return strings.ToValidUTF8(fmt.Sprintf("%.*s", maxOffence, err), "?")
}

// records lists the offenders, the worst first.
func (t *tally) records() []*pb.OffenceRecord {
	t.mu.Lock()
	defer t.mu.Unlock()
	var records []*pb.OffenceRecord
	for _, o := range slices.SortedFunc(maps.Values(t.offenders), func(a, b *offender) int {
		return cmp.Or(cmp.Compare(b.count, a.count), cmp.Compare(a.who, b.who))
	}) {
		records = append(records, &pb.OffenceRecord{Who: o.who, Count: o.count, Last: describe(o.last), Time: timestamppb.New(o.seen)})
	}
	return records
}
