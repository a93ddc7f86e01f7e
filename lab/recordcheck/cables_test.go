package main

import (
	"testing"
	"time"
)

func TestOnlyItsFarEndsRevocationExcusesADownLink(t *testing.T) {
	v := &verdict{Record: &Record{Changes: []Change{{Span: Span{10, 20}, Edits: "--revoke s1"}}}}
	for name, c := range map[string]struct {
		stillUp     string
		step, until moment
		want        bool
	}{
		"revoked since the saved step": {"s1", 5, 25, true},
		"another switch is revoked":    {"s10", 5, 25, false},
		"both ends say down":           {"", 5, 25, false},
		"down before the revocation":   {"s1", 5, 8, false},
		"saved after the revocation":   {"s1", 22, 25, false},
	} {
		if got := v.mayBeShunned(0, LinkV{StillUp: c.stillUp}, c.step, c.until); got != c.want {
			t.Errorf("%s: excused is %v", name, got)
		}
	}
}

func TestEitherEndsRevocationExcusesOnlyASpareLinkThatIsNotDescribed(t *testing.T) {
	const planned, spare, otherSpare, flow = 18, 19, 39, 59
	v := &verdict{Record: &Record{Links: make([]Cable, 40), Changes: []Change{{Span: Span{10, 20}, Edits: "--revoke s1"}}}}
	v.Links[planned].Ends, v.Links[spare].Ends, v.Links[otherSpare].Ends = [2]int{2, 1}, [2]int{2, 1}, [2]int{2, 3}
	for name, c := range map[string]struct {
		link  int
		shown LinkV
		step  moment
		want  bool
	}{
		"a spare link is left out":          {spare, LinkV{}, 5, true},
		"it was saved after the revocation": {spare, LinkV{}, 22, false},
		"it is planned, and both say down":  {spare, LinkV{Floor: 10}, 5, false},
		"neither end was revoked":           {otherSpare, LinkV{}, 5, false},
		"a planned link is left out":        {planned, LinkV{}, 5, false},
		"a flow is left out":                {flow, LinkV{}, 5, false},
	} {
		if got := v.mayBeShunned(c.link, c.shown, c.step, 25); got != c.want {
			t.Errorf("%s: excused is %v", name, got)
		}
	}
}

func TestALinkMayLapseOnlyTenSecondsAfterANewKeyThatAnEndCouldNotLearn(t *testing.T) {
	const s = time.Second
	served := []Report{{Switch: 1, At: 23 * s}, {Switch: 1, At: 28 * s}, {Switch: 2, At: 23 * s}, {Switch: 2, At: 28 * s}}
	for name, c := range map[string]struct {
		edits       string
		receipts    []Report
		step, until moment
		want        bool
	}{
		"one end was not served":       {"--add keys/7/s1.pub", served[2:], 5 * s, 31 * s, true},
		"both were served":             {"--add keys/7/s1.pub", served, 5 * s, 31 * s, false},
		"the other end still waits":    {"--add keys/7/s1.pub", nil, 5 * s, 29 * s, false},
		"they have shaken hands since": {"--add keys/7/s1.pub", nil, 22 * s, 31 * s, false},
		"another switch has the key":   {"--add keys/7/s11.pub", nil, 5 * s, 31 * s, false},
	} {
		v := &verdict{Record: &Record{
			Links: []Cable{{Ends: [2]int{1, 2}}}, Receipts: c.receipts,
			Changes: []Change{{Span: Span{19 * s, 20 * s}, Edits: c.edits, Outcome: "certified"}},
		}}
		if got := v.mayHaveLapsed(0, c.step, c.until); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestOnlyANewBootOfALinksEndWithinTheSpanCallsForAHandshake(t *testing.T) {
	for name, c := range map[string]struct {
		second Report
		want   bool
	}{
		"a new boot":             {Report{Switch: 1, Pos: Pos{2, 1}, At: 15}, true},
		"the same boot":          {Report{Switch: 1, Pos: Pos{1, 2}, At: 15}, false},
		"another switch's":       {Report{Switch: 3, Pos: Pos{2, 1}, At: 15}, false},
		"a boot before the step": {Report{Switch: 1, Pos: Pos{2, 1}, At: 5}, false},
		"a boot after the span":  {Report{Switch: 1, Pos: Pos{2, 1}, At: 25}, false},
	} {
		v := verdict{Record: &Record{Links: []Cable{{Ends: [2]int{1, 2}}}, Signed: []Report{{Switch: 1, Pos: Pos{1, 1}, At: 1}, c.second}}}
		if got := v.bootedAnew(0, 10, 20); got != c.want {
			t.Errorf("%s: %t", name, got)
		}
	}
}
