package wire

import (
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/agent/internal/frame"
	"github.com/cairn-sdn/cairn/internal/switches/pipeline"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
)

var westToken, eastToken, freshToken = reporter.Token{2, 1}, reporter.Token{2, 2}, reporter.Token{2, 3}

// cable joins two ends. Each bridge answers the echoes that it admits, whether or not its agent runs.
type cable struct {
	ends [2]*Link
	mtu  int
	// An end that lags has yet to empty its cache.
	dead, lags [2]bool
	cut        bool
}

func newCable(mtu int) *cable {
	c := &cable{ends: [2]*Link{NewLink(true), NewLink(true)}, mtu: mtu}
	for i, tokens := range [][2]reporter.Token{{westToken, eastToken}, {eastToken, westToken}} {
		c.ends[i].SetPort(pipeline.LinkMTU, 1)
		c.ends[i].SetGate(reporter.Gate{In: tokens[0], Out: tokens[1], Neighbour: "far"})
	}
	c.beats(4)
	return c
}

func (c *cable) carry(from int, frames ...[]byte) (news []News) {
	far := c.ends[1-from].Stance().Pipeline()
	for _, raw := range frames {
		switch f, _ := frame.Unwrap(raw); {
		case c.cut || len(raw) > frame.EthernetHeader+c.mtu:
		case f.Flags&frame.IsEcho == 0 && !c.dead[1-from]:
			c.ends[1-from].Receive(f)
		case f.Flags&frame.IsEcho != 0 && slices.Contains(far.Admit, f.From):
			f.From = far.Stamp
			news = append(news, c.ends[from].Receive(f))
		}
	}
	return news
}

// beats returns what the first end learns in the last.
func (c *cable) beats(n int) (news []News) {
	for range n {
		for i, l := range slices.Backward(c.ends[:]) {
			if !c.lags[i] {
				l.Laid(l.Stance())
			}
			if !c.dead[i] {
				news = c.carry(i, l.Send(nil, [6]byte{6, byte(i)})...)
			}
		}
	}
	return news
}

func TestALinkOpensOnlyWithRoomForTheLongestHeader(t *testing.T) {
	c := newCable(pipeline.LinkMTU - 1)
	want := func(open, noRoom bool) {
		t.Helper()
		if s := c.ends[0].Stance(); s.Open != open || s.NoRoom != noRoom || (len(s.Pipeline().Admit) > 0) != open {
			t.Fatalf("%+v", s)
		}
	}
	want(false, false)
	c.beats(2 * narrowAfter)
	want(false, true)
	c.mtu++
	c.beats(2)
	want(true, false)
	c.ends[1].SetPort(1500, 1)
	c.beats(1)
	want(false, true)
}

func TestARestartRenewsTheTokenAndAdmitsTheFormerUntilTheNeighbourHasTurned(t *testing.T) {
	c := newCable(pipeline.LinkMTU)
	restart := func(resets int, fresh reporter.Token) {
		note := c.ends[0].Stance().Pipeline().Note
		c.ends[0] = NewLink(true)
		c.ends[0].SetPort(pipeline.LinkMTU, resets)
		c.ends[0].Restore(note, fresh)
	}
	admits := func(want ...pipeline.Token) {
		t.Helper()
		if c.beats(2 * renewalFrames); !slices.Equal(c.ends[0].Stance().Pipeline().Admit, want) {
			t.Fatalf("%+v", c.ends[0].Stance())
		}
	}
	restart(1, freshToken)
	admits(pipeline.Token(freshToken), pipeline.Token(westToken))
	restart(1, reporter.Token{2, 4})
	admits(pipeline.Token(freshToken), pipeline.Token(westToken))
	c.lags[1] = true
	c.ends[1].SetGate(reporter.Gate{In: eastToken, Out: freshToken})
	admits(pipeline.Token(freshToken), pipeline.Token(westToken))
	c.lags[1] = false
	admits(pipeline.Token(freshToken))
	if restart(3, westToken); c.ends[0].Stance().Neighbour != "far" {
		t.Error("the neighbour is forgotten")
	}
	admits()
}

func TestAnEchoTellsAnOrderlyStopFromADeath(t *testing.T) {
	c := newCable(pipeline.LinkMTU)
	c.dead[1] = true
	if news := c.beats(2); !slices.Equal(news, []News{Echoed}) {
		t.Errorf("a death gives %v", news)
	}
	if c.ends[1].Rest(); !slices.Equal(c.beats(1), []News{Echoed, Rests}) {
		t.Error("an orderly stop is not told")
	}
	for _, from := range []reporter.Token{{}, eastToken} {
		if c.ends[0].Receive(frame.Frame{Flags: frame.IsEcho | frame.AsksIfResting, From: from}) != Nothing {
			t.Errorf("an echo from %v counts", from)
		}
	}
}

func TestEchoesStandInForASessionThatIsDown(t *testing.T) {
	c := newCable(pipeline.LinkMTU)
	l := c.ends[0]
	probe := func(n int, want pipeline.Health) {
		t.Helper()
		for range n {
			c.carry(0, l.Probe())
		}
		if l.Stance().Health != want {
			t.Fatalf("%+v", l.Stance())
		}
	}
	l.SetChosen(false)
	probe(1, pipeline.Up)
	c.cut = true
	probe(MissedBFD, pipeline.Up)
	probe(1, pipeline.Watched)
	c.cut = false
	probe(1, pipeline.Up)
	l.SetChosen(true)
	probe(0, pipeline.Watched)
	c.ends[1].Darken()
	c.beats(1)
	probe(0, pipeline.Down)
}

func TestALinkIsUnattendedWhileOnlyTheFarBridgeAnswers(t *testing.T) {
	c := newCable(pipeline.LinkMTU)
	c.beats(8)
	for _, dead := range []bool{false, true, false} {
		c.dead[1] = dead
		if c.beats(1 + loneEchoes); c.ends[0].Unattended() != dead {
			t.Errorf("with the far agent dead: %v, it says otherwise", dead)
		}
	}
}
