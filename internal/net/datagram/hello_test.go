package datagram_test

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/datagram"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
)

func TestOnlyAListedKeysHelloForThisServerIsWelcomed(t *testing.T) {
	p := newPair(t)
	bad := slices.Concat(p.hello(keys.Generate[keys.Switch](), verifier), p.hello(p.sw, keys.NewVerifier(keys.Generate[keys.Controller]().Public())))
	hello := p.hello(p.sw, verifier)
	const signed = 4 + 8 + 32 + 32 + 64
	for i := range signed {
		bad = append(bad, packet{data: bytes.Clone(hello[0].data)})
		bad[len(bad)-1].data[i]++
	}
	const refusalSize = 32
	if slices.ContainsFunc(p.toServer(bad, here), func(a packet) bool { return len(a.data) > refusalSize }) || int(p.server.Rejected()) != len(bad) {
		t.Error("a false hello is welcomed, or not counted")
	}
	if welcome := p.toServer(hello, here); len(welcome) != 1 || len(welcome[0].data) >= len(hello[0].data) {
		t.Errorf("a hello of %d bytes drew %v", len(hello[0].data), welcome)
	}
}

func TestOnlyTheServersWelcomeOfThisHelloIsTaken(t *testing.T) {
	p := newPair(t)
	_, earlier := p.awaitWelcome()
	link, welcome := p.awaitWelcome()
	bad := []packet{{data: slices.Concat(welcome[:8], earlier[8:])}}
	for i := range len(welcome) - 8 { // The time is only a hint.
		bad = append(bad, packet{data: welcome[:i]}, packet{data: bytes.Clone(welcome)})
		bad[len(bad)-1].data[i]++
	}
	for _, b := range bad {
		if p.toClient([]packet{b}); p.link != nil {
			t.Fatal("a false welcome is taken")
		}
		link.Greet(there)
	}
	if p.toClient([]packet{{data: welcome}}); p.link == nil {
		t.Fatal("the true one is not")
	}
}

// awaitWelcome returns a new link, and the welcome that is on its way.
func (p *pair) awaitWelcome() (*datagram.Link, []byte) {
	p.link = nil
	link := p.socket.Link(p.host.Cluster, p.sw, verifier, p)
	link.Greet(there)
	return link, p.toServer(p.near.take(), here)[0].data
}

func TestAHelloHasOnlyAFewWelcomesChecked(t *testing.T) {
	p := newPair(t)
	link, welcome := p.awaitWelcome()
	forged := bytes.Clone(welcome)
	forged[8]++
	if p.toClient(append(slices.Repeat([]packet{{data: forged}}, 10), packet{data: welcome})); p.link != nil {
		t.Fatal("a server can have any number of signatures checked")
	}
	link.Greet(there)
	if p.toClient([]packet{{data: forged}, {data: welcome}}); p.link == nil {
		t.Fatal("the next hello's welcome is not taken")
	}
}

func TestAReplayedHelloDisturbsNobody(t *testing.T) {
	p := newPair(t)
	hello := p.hello(p.sw, verifier)
	p.toClient(p.toServer(hello, here))
	stolen := p.toServer(hello, elsewhere)
	p.toClient(stolen)
	sent := p.sent(report)
	const cookieAt, cookieSize = 8 + 32, 134
	if p.toServer([]packet{{data: slices.Concat(stolen[0].data[cookieAt:][:cookieSize], sent[0].data[cookieSize:])}}, elsewhere); len(p.up) > 0 {
		t.Error("the replay's cookie redirects a true message")
	}
	if answers := p.toServer(sent, here); len(p.up) != 1 || len(answers) > 0 {
		t.Errorf("%d messages came, and the server sent %d datagrams", len(p.up), len(answers))
	}
}

func TestALinkLeadsToTheAddressThatAnsweredAndKnowsItsDistance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPair(t)
		p.socket.Link(p.host.Cluster, p.sw, verifier, p).Greet(there, elsewhere)
		const oneWay = 3 * time.Millisecond
		p.far.unread, p.near.unread = time.Second, 2*time.Second
		time.Sleep(oneWay + p.far.unread)
		welcome := p.toServer(p.near.take()[:1], here)[0].data
		time.Sleep(oneWay + p.near.unread)
		if p.toClient([]packet{{welcome, there}}); p.link.To() != there || p.roundTrip != 2*oneWay {
			t.Errorf("it leads to %v, and measures %v", p.link.To(), p.roundTrip)
		}
	})
}

// BenchmarkKeys counts both ends.
func BenchmarkKeys(b *testing.B) {
	for p := newPair(b); b.Loop(); {
		p.fetchKeys(b, here)
	}
}
