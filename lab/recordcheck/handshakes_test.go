package main

import (
	"slices"
	"testing"
	"time"
)

func TestALinkMayBeDownOnlyUntilBothEndsHaveBeenServedSinceAHindrance(t *testing.T) {
	const s, planned, spare, flow = time.Second, 18, 19, 59
	// Versions count the seconds, and a switch that is served gets a receipt in each.
	serve := func(end int, from, to uint64) (all []Report) {
		for at := from; at <= to; at++ {
			all = append(all, Report{Switch: end, At: moment(at) * s, Version: at})
		}
		return all
	}
	both := func(from, to uint64) []Report { return slices.Concat(serve(1, from, to), serve(2, from, to)) }
	change := func(at moment, edits string) Change {
		return Change{Span: Span{(at - 1) * s, at * s}, Edits: edits, Outcome: "certified"}
	}
	boot := func(end int, at moment) []Report {
		return []Report{{Switch: end, Pos: Pos{1, 1}}, {Switch: end, Pos: Pos{2, 1}, At: at * s}}
	}
	revoked, rekeyed := []Change{change(20, "--revoke s1")}, []Change{change(20, "--add keys/7/s1.pub")}
	returned := []Change{change(20, "--revoke s1"), change(30, "--add keys/7/s1.pub")}
	gap, stillUp := map[int][]Span{planned: {{19 * s, 20 * s}}}, LinkV{Floor: 10, StillUp: "s1"}
	for name, c := range map[string]struct {
		Record
		link           int
		shown          LinkV
		saved, version uint64
		stepped, want  bool
	}{
		"nothing hindered it":            {Record{}, planned, stillUp, 5, 25, true, false},
		"a flow":                         {Record{Changes: revoked}, flow, LinkV{}, 5, 25, true, false},
		"its frames stopped":             {Record{Gaps: gap, Receipts: both(1, 99)}, planned, stillUp, 5, 29, false, true},
		"they have passed for 10 s":      {Record{Gaps: gap, Receipts: both(1, 99)}, planned, stillUp, 5, 30, false, false},
		"one end has not been served":    {Record{Gaps: gap, Receipts: serve(1, 1, 99)}, planned, stillUp, 5, 90, false, true},
		"both were served, not together": {Record{Gaps: gap, Receipts: slices.Concat(serve(1, 1, 40), serve(2, 35, 99))}, planned, stillUp, 5, 90, false, true},
		"an outage broke the 10 s":       {Record{Gaps: gap, Receipts: slices.Concat(both(1, 28), both(35, 99))}, planned, stillUp, 5, 44, false, true},
		"saved after they stopped":       {Record{Gaps: gap}, planned, stillUp, 22, 25, false, false},

		"a new cost meets a revoked end":  {Record{Changes: revoked}, planned, stillUp, 5, 90, true, true},
		"no handshake was due":            {Record{Changes: revoked}, planned, stillUp, 5, 25, false, false},
		"a new boot meets a revoked end":  {Record{Changes: revoked, Signed: boot(2, 21)}, planned, stillUp, 5, 25, false, true},
		"another switch booted":           {Record{Changes: revoked, Signed: boot(3, 21)}, planned, stillUp, 5, 25, false, false},
		"it booted before the step":       {Record{Changes: revoked, Signed: boot(2, 4)}, planned, stillUp, 5, 25, false, false},
		"it booted after the answer":      {Record{Changes: revoked, Signed: boot(2, 26)}, planned, stillUp, 5, 25, false, false},
		"another switch is revoked":       {Record{Changes: []Change{change(20, "--revoke s10")}}, planned, stillUp, 5, 25, true, false},
		"both ends say down":              {Record{Changes: revoked}, planned, LinkV{Floor: 10}, 5, 25, true, false},
		"down before the revocation":      {Record{Changes: revoked}, planned, stillUp, 5, 8, true, false},
		"a spare link is left out":        {Record{Changes: revoked}, spare, LinkV{}, 5, 25, true, true},
		"a planned link is left out":      {Record{Changes: revoked}, planned, LinkV{}, 5, 25, true, false},
		"the end is just back":            {Record{Changes: returned, Receipts: both(31, 99)}, planned, stillUp, 5, 40, true, true},
		"it has been back for 10 s":       {Record{Changes: returned, Receipts: both(31, 99)}, planned, stillUp, 5, 41, true, false},
		"saved after its return":          {Record{Changes: returned, Receipts: both(31, 99)}, planned, stillUp, 33, 35, true, false},
		"a new key that one cannot learn": {Record{Changes: rekeyed, Receipts: serve(2, 1, 99)}, planned, stillUp, 5, 31, false, true},
		"both could learn it":             {Record{Changes: rekeyed, Receipts: both(1, 99)}, planned, stillUp, 5, 31, false, false},
		"the other end still waits":       {Record{Changes: rekeyed}, planned, stillUp, 5, 29, false, false},
		"they have shaken hands since":    {Record{Changes: rekeyed}, planned, stillUp, 22, 31, false, false},
		"another switch has the key":      {Record{Changes: []Change{change(20, "--add keys/7/s11.pub")}}, planned, stillUp, 5, 31, false, false},
		"both have been served since":     {Record{Changes: rekeyed, Receipts: both(40, 99)}, planned, stillUp, 5, 50, false, false},
	} {
		c.Links = slices.Repeat([]Cable{{Ends: [2]int{2, 1}}}, 40)
		a := new(Read)
		a.Version, a.Links = c.version, map[int]LinkV{c.link: c.shown}
		if got := newHandshakes(&verdict{Record: &c.Record}).mayBeDown(c.link, a, Span{moment(c.saved) * s, moment(c.version) * s}, c.stepped); got != c.want {
			t.Errorf("%s: excused is %v", name, got)
		}
	}
}
