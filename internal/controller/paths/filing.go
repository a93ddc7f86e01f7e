package paths

import (
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// filing says whose an entry is.
type filing struct {
	// service is the one that a rule names, or nil. The rule is for that stop of it if it is genuine.
	service *service
	stop    uint8
	genuine bool
	// stray is not 0 for any other rule, or for a malformed entry.
	stray uint32
	// shuts says that it leaves an adjacency no member.
	shuts bool
}

// filing judges a rule only if it is to be kept.
func (x *index) filing(at fabric.Place, record fabric.Record, kept bool) (f filing) {
	if !record.Has {
		return f
	}
	item, err := segment.Entry{Key: at.Key, Value: record.Value}.Item()
	if m, is := item.(segment.Members); is {
		f.shuts = len(m.Ports) == 0
	}
	r, isRule := item.(segment.Rule)
	origin, named := fabric.OriginIn(&r)
	if named {
		f.service = x.serviceAt(origin)
	}
	if f.service != nil && kept {
		stop, genuine := x.Identity(&f.service.Service).Stop(at.Switch, &r)
		f.stop, f.genuine = uint8(stop), genuine
	}
	if !f.genuine && (isRule || err != nil && segment.KindOf(at.Key) != segment.KindCondition) {
		f.stray = strayOf(origin)
	}
	return f
}

// refile takes in some changes of entries. Any may be said again.
func (x *index) refile(changes []fabric.EntryChange) {
	filings := mapped(changes, func(c fabric.EntryChange) [2]filing {
		return [2]filing{x.filing(c.Place, c.Old, false), x.filing(c.Place, c.New, true)}
	})
	for i, change := range changes {
		at, is := change.Place, filings[i][1]
		switch segment.KindOf(at.Key) {
		case segment.KindNested:
			x.reclaimed.put(at.Switch, true)
		case segment.KindMembers:
			x.shut.put(at, is.shuts)
		}
		for _, f := range filings[i] {
			if s := f.service; s != nil {
				if rest := s.held.without(at); len(rest) != len(s.held) {
					s.held = rest
					x.touch(s)
				}
			}
		}
		if x.Restored(at.Switch) {
			is = filing{}
		}
		if x.setStray(at, is.stray); is.genuine {
			is.service.held = is.service.held.with(holding{at, change.New.Value, change.New.Date, is.stop})
			x.touch(is.service)
		}
	}
}
