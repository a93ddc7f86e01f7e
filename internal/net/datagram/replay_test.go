package datagram_test

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cairn-sdn/cairn/internal/net/datagram"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// A gateway pushes by the path of the last message, so a replay from before a switch's reboot would cut that off from its repairs.
func TestAReplayCannotBringBackAPathThatTheClientHasLeft(t *testing.T) {
	p := newPair(t)
	twin, recorded := p.link, p.sent(report)
	p.toServer(recorded, here)
	p.fetchKeys(t, elsewhere)
	p.toServer(p.sent(report), elsewhere)

	p.server = datagram.NewServer(p.host, p.key)
	must.Get(p.server.Restore(&p.far, p.path.Append(nil)))
	if p.toServer(recorded, here); len(p.up) != 2 {
		t.Fatal("the replay is taken")
	}
	p.link = twin
	if p.toServer(p.toClient(p.toServer(p.sent(report), here)), here); len(p.up) != 3 {
		t.Error("a client that really is there is not heard after a round trip")
	}
}

func TestAClientTakesEachDatagramOnceAcrossTheServersRestarts(t *testing.T) {
	p := newPair(t)
	p.toServer(p.sent(report), here)
	var recorded []packet
	for range 10 {
		path := must.Get(datagram.NewServer(p.host, p.key).Restore(&p.far, p.path.Append(nil)))
		for range 100 {
			path.Send(report)
		}
		recorded = append(p.far.take(), recorded...)
		p.toClient(recorded)
	}
	if len(p.down) != 1000 {
		t.Errorf("1,000 messages came as %d", len(p.down))
	}
}

func TestAFloodDrawsBoundedAnswersAndHoldsUpNoClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const flood = 200_000
		p := newPair(t)
		answers := p.toServer(slices.Repeat([]packet{{data: make([]byte, 300)}}, flood), elsewhere)
		if len(answers) == flood || p.server.Rejected() != flood {
			t.Errorf("%d false datagrams drew %d answers, and %d were counted", flood, len(answers), p.server.Rejected())
		}
		if p.toServer(p.toClient(p.toServer(p.sent(report), elsewhere)), elsewhere); len(p.up) != 1 {
			t.Error("a client cannot move meanwhile")
		}
	})
}

// BenchmarkServer leaves the kernel out.
func BenchmarkServer(b *testing.B) {
	p := newPair(b)
	p.toServer(p.sent(report), here)
	run := func(name string, change func(*packet)) {
		b.Run(name, func(b *testing.B) {
			const batch = 1000
			for i := 0; i < b.N; i += batch {
				b.StopTimer()
				for p.far = (tray{}); len(p.far.in) < batch; {
					sent := packet{p.sent(report)[0].data, here}
					change(&sent)
					p.far.in = append(p.far.in, sent)
				}
				b.StartTimer()
				_ = p.server.Serve(&p.far, func(*datagram.Path, []byte) {})
			}
		})
	}
	run("true", func(*packet) {})
	run("changed", func(d *packet) { d.data[len(d.data)-1]++ })
	run("made-up", func(d *packet) { clear(d.data) })
	run("replayed-elsewhere", func(d *packet) { d.address = elsewhere })
	b.Run("receipt", func(b *testing.B) {
		for receipt := bytes.Repeat(report, 8); b.Loop(); p.far.out = p.far.out[:0] {
			p.path.Send(receipt)
		}
	})
}
