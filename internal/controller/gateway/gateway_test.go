package gateway_test

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/gateway"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/notary"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func serve(t testing.TB) *notary.Homes {
	network := new(netfile.Network)
	for i := range 3 {
		network.Switches = append(network.Switches, netfile.Switch{Name: fmt.Sprint("s", i), Region: "r", Role: netfile.Core})
	}
	return notary.Serve(t, network)
}

// caller is a switch that speaks the protocol by hand, to the first controller.
type caller struct {
	testing.TB
	homes *notary.Homes
	conn  *tls.Conn
	sw    ident.Switch
}

func dial(t testing.TB, homes *notary.Homes, key keys.Private[keys.Switch]) *tls.Conn {
	t.Helper()
	m := homes.Plan.Roster().Members[0]
	conn, err := transport.NewIdentity(key).Dial(t.Context(), nil, m.SwitchAddress, m.Key.Public().Array())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.NetConn().Close() })
	_ = conn.SetDeadline(time.Now().Add(time.Minute))
	return conn
}

func call(t testing.TB, homes *notary.Homes, sw ident.Switch) *caller {
	t.Helper()
	c := &caller{t, homes, dial(t, homes, homes.Switches[sw]), sw}
	c.send(hello())
	if welcome := c.facts(); len(welcome.Keys) != 1 || welcome.Keys[0].Public() != homes.Switches[sw].Public() {
		t.Fatalf("the first record proves the keys %v", welcome.Keys)
	}
	return c
}

func hello() []byte {
	return transport.AppendMessage(nil, &pb.SwitchMessage{Kind: &pb.SwitchMessage_Hello{Hello: &pb.SwitchHello{Epoch: 1}}})
}

func entry(raw []byte) []byte {
	return transport.AppendMessage(nil, &pb.SwitchMessage{Kind: &pb.SwitchMessage_Report{Report: raw}})
}

func query(q *pb.RecordQuery) []byte {
	return transport.AppendMessage(nil, &pb.SwitchMessage{Kind: &pb.SwitchMessage_Query{Query: q}})
}

func report(homes *notary.Homes, signer, sw ident.Switch, seq uint64) []byte {
	r := &pb.Report{Switch: uint32(sw), Generation: 1, Boot: 1, Seq: seq}
	if seq == 0 {
		r.Nonce = make([]byte, evidence.NonceSize)
	}
	return evidence.SignReport(homes.Plan.Cluster(), homes.Switches[signer], r)
}

func (c *caller) send(frames []byte) {
	c.Helper()
	if _, err := c.conn.Write(frames); err != nil {
		c.Fatal(err)
	}
}

func (c *caller) report(seq uint64) { c.send(entry(report(c.homes, c.sw, c.sw, seq))) }

func (c *caller) next() *pb.HomeMessage {
	c.Helper()
	frame, err := transport.ReadFrame(c.conn, receipt.MaxHomeMessage)
	message := new(pb.HomeMessage)
	if err != nil || message.UnmarshalVT(frame) != nil {
		c.Fatalf("no message: %v", err)
	}
	return message
}

// facts demands that the next message be a good record.
func (c *caller) facts() receipt.Facts {
	c.Helper()
	message := c.next()
	r := message.GetRecord()
	certificate, err := receipt.Peek(r.GetCertificate())
	if err == nil {
		certificate, err = new(receipt.Cache).Verify(c.homes.Lineage(), certificate)
	}
	if err != nil {
		c.Fatalf("%v: %v", message, err)
	}
	facts, err := receipt.Verify(certificate.Header.Root, c.sw, r.Scope, r.Proof)
	if err != nil {
		c.Fatal(err)
	}
	return facts
}

func (c *caller) expectReceipt(seq uint64) {
	c.Helper()
	if got := c.facts().Stream.Position; got != (evidence.Position{Boot: 1, Seq: seq}) {
		c.Fatalf("the receipt is for %v, not report %d", got, seq)
	}
}

func (c *caller) expectRefusal(reason pb.RefusalReason) {
	c.Helper()
	if message := c.next(); message.GetRefusal().GetReason() != reason {
		c.Fatalf("got %v, not a refusal for %v", message, reason)
	}
}

func (c *caller) expectEnd() {
	c.Helper()
	if _, err := io.Copy(io.Discard, c.conn); errors.Is(err, os.ErrDeadlineExceeded) {
		c.Fatal("the connection stays open")
	}
}

func TestReceiptGoesOnlyToASwitchThatWaitsAndAgainOnRequest(t *testing.T) {
	homes := serve(t)
	c := call(t, homes, 0)
	c.report(0)
	c.expectReceipt(0)
	if err := homes.Submit(report(homes, 0, 0, 1)); err != nil {
		t.Fatal(err)
	}
	// The answer to this query is the next message, so report 1 brought no receipt.
	version := homes.View().Version() + 10
	c.send(query(&pb.RecordQuery{MinVersion: version, Scope: &pb.RecordScope{Floors: true}}))
	if c.facts().Wires == nil || homes.View().Version() < version {
		t.Fatal("a record came that was not asked for, or too soon")
	}
	c.report(0)
	c.expectReceipt(1)
	if len(homes.Offences) > 0 {
		t.Error(<-homes.Offences)
	}
}

func TestStaleHomeRefusesAndSaysWhenItIsFresh(t *testing.T) {
	homes := serve(t)
	c := call(t, homes, 0)
	c.report(0)
	c.expectReceipt(0)
	homes.Stale.Store(true)
	must.Await(t, "the home is stale", func() bool { fresh, _ := homes.Ring.Fresh(); return !fresh })
	c.report(1)
	c.expectRefusal(pb.RefusalReason_REFUSAL_REASON_STALE)
	c.report(0)
	c.expectReceipt(0)
	if homes.Stale.Store(false); !c.next().GetResume() {
		t.Fatal("no word that the home is fresh")
	}
	c.report(1)
	c.expectReceipt(1)
}

func TestRefusedReportGetsItsReceiptIfAnotherHomeTakesIt(t *testing.T) {
	homes := serve(t)
	c := call(t, homes, 0)
	homes.Busy.Store(true)
	c.report(0)
	c.expectRefusal(pb.RefusalReason_REFUSAL_REASON_BUSY)
	if err := homes.Submit(report(homes, 0, 0, 0)); err != nil {
		t.Fatal(err)
	}
	c.expectReceipt(0)
}

func TestBadInputIsRecordedAgainstItsSender(t *testing.T) {
	homes := serve(t)
	for cause, frames := range map[string][]byte{
		"oversized frame":   binary.BigEndian.AppendUint32(nil, 1<<30),
		"malformed message": transport.AppendFrame(nil, []byte{0xff}),
		"one hello":         hello(),
		"unknown kind":      entry([]byte{99}),
		"only reports":      entry(evidence.Wrap(evidence.KindChange, []byte("change"))),
		"not of its sender": entry(report(homes, 1, 1, 0)),
		"the limit is 128":  query(&pb.RecordQuery{Scope: &pb.RecordScope{Enrolments: make([]uint32, 129)}}),
	} {
		c := call(t, homes, 0)
		c.send(frames)
		c.expectEnd()
		if got := (<-homes.Offences).Error(); !strings.Contains(got, "switch s0") || !strings.Contains(got, cause) {
			t.Errorf("%s: recorded as %q", cause, got)
		}
	}
	c := call(t, homes, 0)
	c.send(entry(report(homes, 1, 0, 0)))
	c.expectRefusal(pb.RefusalReason_REFUSAL_REASON_INVALID)
	if got := <-homes.Offences; !errors.Is(got, view.ErrForged) {
		t.Errorf("a forged report is recorded as %q", got)
	}
}

func TestUnknownKeyIsTurnedAway(t *testing.T) {
	homes := serve(t)
	conn := dial(t, homes, keys.Generate[keys.Switch]())
	_, _ = conn.Write(hello())
	if _, err := transport.ReadFrame(conn, receipt.MaxHomeMessage); err == nil {
		t.Fatal("a stranger was served")
	}
}

func TestThirdConnectionOfASwitchEndsItsFirst(t *testing.T) {
	homes := serve(t)
	first, second := call(t, homes, 0), call(t, homes, 0)
	call(t, homes, 0)
	first.expectEnd()
	second.report(0)
	second.expectReceipt(0)
}

func TestSwitchThatFloodsAndNeverReadsHoldsUpNobody(t *testing.T) {
	homes := serve(t)
	flooder, c := call(t, homes, 1), call(t, homes, 0)
	costly := slices.Repeat(query(&pb.RecordQuery{Scope: &pb.RecordScope{Enrolments: make([]uint32, receipt.MaxEnrolments)}}), 1000)
	for {
		_ = flooder.conn.SetWriteDeadline(time.Now().Add(200 * time.Millisecond))
		if _, err := flooder.conn.Write(costly); err != nil {
			break // The gateway has pushed back.
		}
	}
	for seq := range uint64(20) {
		c.report(seq)
		c.expectReceipt(seq)
	}
}

func TestSwitchesThatStopInMidMessageHoldUpNobody(t *testing.T) {
	homes := serve(t)
	c := call(t, homes, 0)
	for cut := range 24 {
		halting, message := call(t, homes, 1), query(&pb.RecordQuery{Scope: &pb.RecordScope{Enrolments: make([]uint32, 20)}})
		halting.send(message[:cut+1])
		c.report(uint64(cut))
		c.expectReceipt(uint64(cut))
		halting.send(slices.Concat(message[cut+1:], message))
		for range 2 {
			if got := halting.next().GetRecord().GetScope().GetEnrolments(); len(got) != 20 {
				t.Fatalf("after a halt at byte %d, the answer has %d keys", cut+1, len(got))
			}
		}
	}
}

func TestOtherQueriesDoNotPushOutASurvey(t *testing.T) {
	homes := serve(t)
	c := call(t, homes, 0)
	homes.Stale.Store(true)
	later := homes.View().Version() + 3
	c.send(query(&pb.RecordQuery{MinVersion: later, Scope: &pb.RecordScope{Ports: &pb.PortSpan{}}}))
	c.send(slices.Repeat(query(&pb.RecordQuery{MinVersion: later, Scope: &pb.RecordScope{Enrolments: []uint32{1}}}), 20))
	c.send(query(&pb.RecordQuery{}))
	c.next() // The home has read them all.
	homes.Stale.Store(false)
	if scope := c.next().GetRecord().GetScope(); scope.GetPorts() == nil {
		t.Errorf("the first answer is for %v", scope)
	}
}

func TestSwitchesHearWhenTheClusterIsCrowdedAndWhenNoLonger(t *testing.T) {
	homes := serve(t)
	c := call(t, homes, 0)
	for _, want := range []bool{true, false} {
		for _, g := range homes.Gateways {
			g.Surge(want)
			g.Committed(homes.Ring.Latest(), nil)
		}
		if got, ok := c.next().GetKind().(*pb.HomeMessage_Crowded); !ok || got.Crowded != want {
			t.Fatalf("got %v, not a notice of %v", got, want)
		}
	}
}

func TestOnlySwitchesThatMindAPeerHearOfItsSilence(t *testing.T) {
	homes := serve(t)
	g, minds, other := homes.Gateways[0], call(t, homes, 0), call(t, homes, 1)
	mind := func(c *caller, peer uint32) {
		c.send(transport.AppendMessage(nil, &pb.SwitchMessage{Kind: &pb.SwitchMessage_Mind{Mind: peer}}))
	}
	expectSilent := func(c *caller, want ...uint32) {
		t.Helper()
		if got := c.next(); got.GetSilent() == nil || !slices.Equal(got.GetSilent().Members, want) {
			t.Fatalf("got %v, not the silence of %v", got, want)
		}
	}
	mind(minds, 4)
	mind(other, 5)
	minds.report(0)
	minds.expectReceipt(0)
	g.Silent([]ident.Member{4, 6})
	expectSilent(minds, 4, 6)
	other.report(0)
	other.expectReceipt(0)
	mind(other, 6)
	expectSilent(other, 4, 6)

	// The end of a silence waits for the next receipt, however often the peer comes and goes.
	for range 100 {
		g.Silent(nil)
		runtime.Gosched()
		g.Silent([]ident.Member{4, 6})
	}
	g.Silent(nil)
	minds.report(1)
	expectSilent(minds)
	minds.expectReceipt(1)
}

func TestIdleSwitchesTakeNoGoroutines(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has a poller")
	}
	homes := serve(t)
	for sw := range ident.Switch(2) {
		c := call(t, homes, sw)
		c.report(0)
		c.expectReceipt(0)
	}
	must.Await(t, "no goroutine waits for one switch", func() bool {
		stacks := make([]byte, 1<<20)
		return !bytes.Contains(stacks[:runtime.Stack(stacks, true)], []byte("gateway.(*session).read"))
	})
}

func TestSilentStrangersCannotKeepASwitchOut(t *testing.T) {
	homes := serve(t)
	l, err := transport.TCP{}.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	const files = 8
	g := gateway.New(gateway.Config{Key: homes.Controllers[0], Ring: homes.Ring, Connections: files})
	var running sync.WaitGroup
	running.Go(func() { _ = g.Serve(t.Context(), l) })
	t.Cleanup(running.Wait)
	for range 5 * files {
		conn, err := net.Dial("tcp", l.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
	}
	must.Await(t, "a switch gets in", func() bool {
		conn, err := transport.NewIdentity(homes.Switches[0]).Dial(t.Context(), nil, l.Addr().String(), homes.Controllers[0].Public().Array())
		if err == nil {
			t.Cleanup(func() { _ = conn.NetConn().Close() })
		}
		return g.Connections() > 0
	})
}

func FuzzSwitchMessage(f *testing.F) {
	seeds := serve(f)
	whole := &pb.RecordScope{Ports: &pb.PortSpan{First: "b", Last: "a"}, Flows: &pb.FlowSpan{}, Enrolments: []uint32{0, 9}, Standings: true, Floors: true}
	for _, frame := range [][]byte{entry(report(seeds, 0, 0, 0)), query(&pb.RecordQuery{Scope: whole}), query(&pb.RecordQuery{Neighbours: true})} {
		f.Add(frame[transport.FrameHeaderSize:])
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		for answer := bytes.NewReader(gateway.Answer(seeds.Ring, slices.Clone(payload))); answer.Len() > 0; {
			if _, err := transport.ReadFrame(answer, receipt.MaxHomeMessage); err != nil {
				t.Fatal(err)
			}
		}
	})
}
