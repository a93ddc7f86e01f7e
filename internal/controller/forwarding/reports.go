package forwarding

import (
	"iter"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// The trees are compared in up to maxSpans parts side by side, each of at least switchesPerSpan switches.
const maxSpans, switchesPerSpan, spansPerCore = 32, 4, 4

// report is one of Cairn's flows that has come, or with a delta of -1 gone.
type report struct {
	delta int
	// flow is nil if it has the cookie and the match of a service's rule, as nearly all do. Otherwise rule has only a switch and a date.
	flow    *pb.Flow
	service uint32
	rule    ingress
}

// reader turns records into reports. Its zero value is ready for use.
type reader struct {
	reports []report
	scratch *pb.Flow
	record  []byte
}

// read adds the flow in a record, if it is among Cairn's own.
func (rd *reader) read(sw ident.Switch, key, value []byte, delta int) {
	if value == nil || fact.FlowPriority(key) < rule.IngressPriority {
		return
	}
	if rd.scratch == nil {
		rd.scratch = new(pb.Flow)
	}
	f := rd.scratch
	date, _ := fact.DecodeFlowInto(f, key, value) // The view wrote it.
	if f.Table != 0 && f.Table != rule.ProtectionTable || !fact.Cairns(f.Cookie) {
		return
	}
	r := report{delta: delta, rule: ingress{entry: entry{place: place{sw: sw}, date: date}}}
	if match, ok := rule.MatchOf(f); !ok || f.Cookie&rule.CookieMask != rule.Cookie {
		r.flow, rd.scratch = f, nil
	} else if r.service, r.rule.label, r.rule.prefix, r.rule.from = uint32(f.Cookie), match.Label, match.Prefix, match.From; delta > 0 {
		parsed, ok := rule.Parse(f)
		if !ok {
			parsed.Action = foreign
		}
		rd.record = fact.AppendFlow(rd.record[:0], f)
		r.rule.print = fact.Fingerprint(rd.record)
		r.rule.setAction(parsed.Action)
	}
	rd.reports = append(rd.reports, r)
}

func ownFlows(tree merkle.Tree, sw ident.Switch, delta int) []report {
	var rd reader
	rd.readAll(tree, sw, delta)
	return rd.reports
}

func (rd *reader) readAll(tree merkle.Tree, sw ident.Switch, delta int) {
	for _, span := range view.OwnSpans(sw) {
		for key, value := range tree.Scan(span) {
			rd.read(sw, key, value, delta)
		}
	}
}

// holdings are a switch's own flows, and the times of its ports' statements.
type holdings struct {
	reports []report
	stated  []int64
}

// survey yields those of each switch, in order, while another goroutine reads on. They are good until the next.
func survey(v *view.View) iter.Seq2[ident.Switch, holdings] {
	const together, ahead = 64, 16
	type part struct {
		reader
		stated []int64
		held   []holdings
	}
	return func(yield func(ident.Switch, holdings) bool) {
		var parts [2][ahead]part
		switches, read := v.Plan().NumSwitches(), make(chan *[ahead]part)
		go func() {
			defer close(read)
			for turn := 0; turn*together*ahead < switches; turn++ {
				spread(ahead, 1, func(i int) {
					p, first := &parts[turn%2][i], (turn*ahead+i)*together
					p.reports, p.stated, p.held = p.reports[:0], p.stated[:0], p.held[:0]
					for sw := ident.Switch(first); int(sw) < min(first+together, switches); sw++ {
						reports, stated := len(p.reports), len(p.stated)
						for port := range v.Ports(sw) {
							p.stated = append(p.stated, port.Time)
						}
						p.readAll(v.Tree(), sw, +1)
						p.held = append(p.held, holdings{p.reports[reports:], p.stated[stated:]})
					}
				})
				read <- &parts[turn%2]
			}
		}()
		sw, wanted := ident.Switch(0), true
		for some := range read {
			for i := range some {
				for _, held := range some[i].held {
					sw, wanted = sw+1, wanted && yield(sw, held)
				}
			}
		}
	}
}

// news is how the records of a span of switches differ between two trees.
type news struct {
	reader
	switches []changedSwitch
	ports    []merkle.Change
}

// changedSwitch is one whose reports end at that place in the list. It may have none.
type changedSwitch struct {
	sw  ident.Switch
	end int
}

// compare returns the news of all switches, in their order. It may use the memory of earlier ones.
func compare(all []news, was, is merkle.Tree, switches int) []news {
	const keptReports = 8192
	if spans := max(1, min(maxSpans, switches/switchesPerSpan)); len(all) != spans {
		all = make([]news, spans)
	}
	start := func(i int) []byte {
		if i == len(all) {
			return nil
		}
		return fact.AppendStreamKey(nil, ident.Switch(i*switches/len(all))) // That is a switch's first key.
	}
	spread(len(all), spansPerCore, func(i int) {
		if n := &all[i]; max(cap(n.reports), cap(n.ports)) > keptReports {
			*n = news{}
		} else {
			n.reports, n.switches, n.ports = n.reports[:0], n.switches[:0], n.ports[:0]
		}
		for change := range merkle.Diff(was, is, merkle.Range{From: start(i), To: start(i + 1)}) {
			all[i].add(change)
		}
	})
	return all
}

func (n *news) add(change merkle.Change) {
	sw, part, _ := fact.Owner(change.Key)
	switch part {
	case fact.PartFlow:
		n.read(sw, change.Key, change.Old, -1)
		n.read(sw, change.Key, change.New, +1)
	case fact.PartPort:
		n.ports = append(n.ports, change)
	case fact.PartStream:
	}
	if last := len(n.switches) - 1; last >= 0 && n.switches[last].sw == sw {
		n.switches = n.switches[:last]
	}
	n.switches = append(n.switches, changedSwitch{sw, len(n.reports)})
}
