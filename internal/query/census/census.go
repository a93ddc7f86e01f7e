// Package census tells readers how the services stand at a version. Package forwarding does the judging.
package census

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/forwarding"
	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// A census keeps the rounds from their index. So the next waits restFactor times as long as it took, up to maxRest.
	restFactor = 9
	maxRest    = time.Second

	followEvery = 200 * time.Millisecond
)

// Census answers one question at a time.
type Census struct {
	deriver *forwarding.Deriver
	turn    chan struct{}
}

// New returns a Census that reads the deriver's index.
func New(d *forwarding.Deriver) *Census { return &Census{d, make(chan struct{}, 1)} }

// KeepReady keeps the index near the newest version until ctx ends, for a server that derives no rules.
func (c *Census) KeepReady(ctx context.Context, ring *versions.Ring) {
	for elapsed.Pause(ctx, followEvery) {
		if v := ring.Latest(); v != nil && v.View.Plan().HadServices() {
			c.deriver.Statuses(v.View, nil)
		}
	}
}

// Take answers a question. The answer is a pure function of that and the version.
func (c *Census) Take(ctx context.Context, v *view.View, q *pb.ServicesQuestion) (*pb.ServicesInfo, error) {
	if len(v.Plan().Services()) == 0 {
		return new(pb.ServicesInfo), nil
	}
	select {
	case c.turn <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	began := time.Now()
	defer func() { time.AfterFunc(min(restFactor*time.Since(began), maxRest), func() { <-c.turn }) }()

	worst := shortlist{limit: int(cmp.Or(q.Limit, lookup.UsualServices))}
	sum := c.deriver.Statuses(v, func(s *forwarding.Status) {
		if q.Name == "" || q.Name == s.Service.Name {
			worst.offer(s)
		}
	})
	if planned, ok := v.Plan().Service(q.Name); ok && worst.offered == 0 {
		worst.offer(&forwarding.Status{Service: planned, State: forwarding.Protected})
	}
	worst.trim()
	info := &pb.ServicesInfo{
		Services: uint32(sum.Services), Carrying: uint32(sum.Carrying), Down: uint32(sum.Down), Breaches: uint32(sum.Exposure.Services),
		Protected: uint32(sum.Protected), Spurs: uint32(sum.Spurs), Unprotected: uint32(unprotectedIn(sum)),
		Unlisted: uint32(worst.offered - len(worst.kept)),
	}
	for _, s := range worst.kept {
		info.Listed = append(info.Listed, describe(v, s))
	}
	return info, nil
}

// grade is a service's state as readers see it, worst first.
type grade int

const (
	breach grade = iota
	down
	unprotected
	spur
	protected
)

var gradeNames = [...]string{"breach", "down", "unprotected", "spur", "protected"}

func unprotectedIn(sum forwarding.Summary) int { return sum.Carrying - sum.Protected - sum.Spurs }

// ByState counts each service once. One that is in breach is down, as it has no lawful path.
func ByState(sum forwarding.Summary) map[string]int {
	return map[string]int{gradeNames[down]: sum.Down, gradeNames[unprotected]: unprotectedIn(sum), gradeNames[spur]: sum.Spurs, gradeNames[protected]: sum.Protected}
}

func gradeOf(s *forwarding.Status) grade {
	switch {
	case s.Breach:
		return breach
	case s.State == forwarding.Down:
		return down
	case s.State == forwarding.Protected:
		return protected
	case s.Why == forwarding.Spur:
		return spur
	}
	return unprotected
}

func describe(v *view.View, s *forwarding.Status) *pb.ServiceInfo {
	row := v.Plan().ServiceRow(s.Service)
	info := &pb.ServiceInfo{Name: row.Name, Prefix: row.Prefix.String(), From: row.From, To: row.To, State: gradeNames[gradeOf(s)]}
	if gradeOf(s) != protected {
		info.Why, info.Switch, info.Port = s.Why.String(), v.Plan().Switch(s.Switch).Name, s.Port
	}
	return info
}

// shortlist keeps the worst of those that it is offered, and seldom copies another.
type shortlist struct {
	limit, offered int
	kept           []*forwarding.Status
	// bar, unless nil, is one that did not make the list.
	bar *forwarding.Status
}

func compare(a, b *forwarding.Status) int {
	if by := cmp.Compare(gradeOf(a), gradeOf(b)); by != 0 {
		return by
	}
	return cmp.Compare(a.Service.Name, b.Service.Name)
}

func (l *shortlist) offer(s *forwarding.Status) {
	if l.offered++; l.bar != nil && compare(s, l.bar) > 0 {
		return
	}
	if l.kept = append(l.kept, new(*s)); len(l.kept) > 2*l.limit {
		l.trim()
	}
}

func (l *shortlist) trim() {
	if slices.SortFunc(l.kept, compare); len(l.kept) > l.limit {
		l.bar, l.kept = l.kept[l.limit], l.kept[:l.limit]
	}
}
