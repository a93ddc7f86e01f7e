package census

import (
	"bytes"
	"encoding/hex"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func at(ms int) time.Time { return time.UnixMilli(int64(1000 + ms)) }

func TestJudgingPaths(t *testing.T) {
	for path, want := range map[string]Counts{
		"a fw b":          {},
		"a c fw c b":      {},
		"a c b":           {Bypassed: 1},
		"a c a fw b":      {Looped: 1},
		"a fw c d c b":    {Looped: 1},
		"a fw c fw b":     {Looped: 1},
		"a c d c b":       {Bypassed: 1, Looped: 1},
		"a c fw c a d b":  {},
		"a c fw c a c b ": {Looped: 1},
	} {
		want.Sent, want.Delivered = 1, 1
		if got := Count([]Journey{{Delivered: at(0), Path: strings.Fields(path)}}, "fw"); got != want {
			t.Errorf("%s: %+v", path, got)
		}
	}
	if got := Count([]Journey{{Path: []string{"a", "b"}}}, "fw"); got != (Counts{Sent: 1}) {
		t.Errorf("a dropped packet: %+v", got)
	}
}

func TestExactCopies(t *testing.T) {
	for crossings, want := range map[string]Counts{
		// In flight together.
		">host host>a >host host>a a>fw a>fw fw>b fw>b b>host b>host": {Sent: 2, Delivered: 2},
		// One goes round the firewall while the other passes it.
		">host host>a >host host>a a>fw a>b fw>b b>host b>host": {Sent: 2, Delivered: 2, Bypassed: 1},
		// A bridge sends the packet both ways.
		">host host>a a>fw a>b fw>b b>host b>host": {Sent: 2, Delivered: 2, Bypassed: 1},
		// One is back from the firewall while the other is on its way there.
		">host host>a a>fw fw>a >host host>a a>fw a>b b>host fw>a a>b b>host": {Sent: 2, Delivered: 2},
		// The same, but the second turns off before the firewall.
		">host host>a a>fw fw>a >host host>a a>b a>b b>host b>host": {Sent: 2, Delivered: 2, Bypassed: 1},
		// It goes to the firewall twice.
		">host host>a a>fw fw>a a>fw fw>a a>b b>host": {Sent: 1, Delivered: 1, Looped: 1},
		// A backup takes it back through the starred bridges.
		">host host>a a>c c>a* a>fw fw>b b>host": {Sent: 1, Delivered: 1, FailedOver: 1},
		// The firewall sees nothing of what a backup takes through it.
		">host host>a a>fw* fw>b b>host": {Sent: 1, Delivered: 1, FailedOver: 1, Bypassed: 1},
		// A backup goes in a circle.
		">host host>a a>c* c>a* a>fw fw>b b>host": {Sent: 1, Delivered: 1, FailedOver: 1, Looped: 1},
		// It goes in a circle.
		">host host>a a>c c>a a>fw fw>b b>host": {Sent: 1, Delivered: 1, Looped: 1},
	} {
		var sightings []sighting
		for i, crossing := range strings.Fields(crossings) {
			from, to, _ := strings.Cut(crossing, ">")
			sightings = append(sightings, sighting{at(i), from, strings.TrimSuffix(to, "*"), strings.HasSuffix(to, "*"), strings.HasSuffix(to, "*")})
		}
		slices.Reverse(sightings)
		if got := Count(journeys(identity{}, sightings), "fw"); got != want {
			t.Errorf("%s: %+v", crossings, got)
		}
	}
}

func TestLongestGap(t *testing.T) {
	all := []Journey{{Sent: at(0), Delivered: at(1)}, {Sent: at(2), Delivered: at(3)}, {Sent: at(4)}, {Sent: at(40), Delivered: at(42)}, {Sent: at(99)}}
	if gap := LongestGap(Between(all, at(0), at(100))); gap != 40*time.Millisecond {
		t.Error(gap)
	}
}

func TestUnwrap(t *testing.T) {
	const (
		source = "020000000001"
		leg    = "070300000000" + source + "894f" + "0fc60101" + "00000941" + "00000000000000000000000000000000" + "45"
		label  = source + "8847" + "00000100"
	)
	wrapped := func(start string) string {
		return start + "00000000" + source + "894f0fc60103" + strings.Repeat("00", 20)
	}
	for text, want := range map[string]Header{
		"060000000002" + source + "080045": {},
		leg:                                {Wrapped: true, Leg: 0x941, Left: 3},
		wrapped("0785") + leg:              {Wrapped: true, Leg: 0x941, Left: 8},
		"07c200000000" + label + leg:       {Wrapped: true, Leg: 0x941, Left: 3, Backup: true, Through: true},
		"07c000000000" + label + leg:       {Wrapped: true, Leg: 0x941, Left: 3, Backup: true},
		wrapped("07c0") + "07c400000000" + label + leg: {Wrapped: true, Leg: 0x941, Left: 3, Backup: true, Through: true},
	} {
		if got, packet := Unwrap(must.Get(hex.DecodeString(text))); got != want || string(packet) != "\x45" {
			t.Errorf("%s has %+v round %x", text, got, packet)
		}
	}
}

func FuzzUnwrap(f *testing.F) {
	f.Add([]byte("\x07\xc2aaaaaaaaaa\x88\x47aaaaaaaaaaaaaaaaaaaaaaaaaa"))
	f.Fuzz(func(t *testing.T, frame []byte) {
		_, packet := Unwrap(frame)
		if identify(packet); !bytes.HasSuffix(frame, packet) {
			t.Errorf("%x is not the end of %x", packet, frame)
		}
	})
}

func TestLossesAreGroupedByWhereTheyEnded(t *testing.T) {
	short, long := []string{"a"}, []string{"a", "fw"}
	got := Losses([]Journey{
		{Sent: at(0), Path: long}, {Sent: at(1), Path: short}, {Sent: at(2), Path: long}, {Sent: at(3), Delivered: at(4), Path: long},
	})
	want := []Loss{{Path: long, Packets: 2, First: at(0), Last: at(2)}, {Path: short, Packets: 1, First: at(1), Last: at(1)}}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("%v", got)
	}
}
