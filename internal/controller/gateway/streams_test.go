package gateway_test

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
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

// caller is a switch that speaks by hand, on a stream to the first controller.
type caller struct {
	testing.TB
	conn *tls.Conn
}

func dial(t testing.TB, homes *notary.Homes, key keys.Private[keys.Switch]) *caller {
	m := homes.Plan.Roster().Members[0]
	conn := must.Get(transport.NewIdentity(key).Dial(t.Context(), nil, m.SwitchAddress, m.Key.Public().Array()))
	t.Cleanup(func() { _ = conn.NetConn().Close() })
	_ = conn.SetDeadline(time.Now().Add(time.Minute))
	return &caller{t, conn}
}

func call(t testing.TB, homes *notary.Homes, sw ident.Switch) *caller {
	c := dial(t, homes, homes.Switches[sw])
	c.send(&pb.SwitchMessage{Epoch: 1, Unenrolled: true})
	c.await(func(m *pb.HomeMessage) bool { return len(m.Records) == 1 })
	return c
}

func report(homes *notary.Homes, sw ident.Switch, seq uint64) *pb.SwitchMessage {
	r := &pb.Report{Switch: uint32(sw), Generation: 1, Boot: 1, Seq: seq}
	if seq == 0 {
		r.Nonce = make([]byte, evidence.NonceSize)
	}
	return &pb.SwitchMessage{Epoch: 1, Reports: [][]byte{evidence.SignReport(homes.Plan.Cluster(), homes.Switches[sw], r)}}
}

func isReceipt(m *pb.HomeMessage) bool { return m.Receipt != nil }

func (c *caller) send(m *pb.SwitchMessage) { must.Get(c.conn.Write(transport.AppendMessage(nil, m))) }

func (c *caller) await(wanted func(*pb.HomeMessage) bool) {
	for m := new(pb.HomeMessage); !wanted(m); {
		m.Reset()
		must.Pass(c, m.UnmarshalVT(must.Get(transport.ReadFrame(c.conn, receipt.MaxHomeMessage))))
	}
}

func (c *caller) expectEnd() {
	c.Helper()
	if _, err := io.Copy(io.Discard, c.conn); errors.Is(err, os.ErrDeadlineExceeded) {
		c.Fatal("the connection stays open")
	}
}

func TestBadInputEndsTheStreamAndIsRecordedAgainstItsSender(t *testing.T) {
	homes := serve(t)
	emptyQuery := must.Get((&pb.SwitchMessage{Queries: []*pb.RecordQuery{{}}}).MarshalVT())
	for name, frames := range map[string][]byte{
		"an oversized frame":       binary.BigEndian.AppendUint32(nil, 1<<30),
		"a malformed message":      transport.AppendFrame(nil, []byte{0xff}),
		"thousands of empty parts": transport.AppendFrame(nil, bytes.Repeat(emptyQuery, 16<<10)),
		"another's report":         transport.AppendMessage(nil, report(homes, 1, 0)),
	} {
		c := call(t, homes, 0)
		must.Get(c.conn.Write(frames))
		c.expectEnd()
		if got := (<-homes.Offences).Error(); !strings.Contains(got, "switch s0") {
			t.Errorf("%s is recorded as %q", name, got)
		}
	}
}

func TestAKeyThatIsNotInThePlanIsTurnedAway(t *testing.T) {
	homes := serve(t)
	dial(t, homes, keys.Generate[keys.Switch]()).expectEnd()
	c := call(t, homes, 0)
	must.Pass(t, homes.Change(&pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{{Name: "s0", Region: "r", Role: "core", Revoke: true}}}))
	other := call(t, homes, 1)
	other.send(report(homes, 1, 0))
	other.await(isReceipt)
	c.send(report(homes, 0, 0))
	c.expectEnd()
}

func TestThirdConnectionOfASwitchEndsItsFirst(t *testing.T) {
	homes := serve(t)
	first, second := call(t, homes, 0), call(t, homes, 0)
	call(t, homes, 0)
	first.expectEnd()
	second.send(report(homes, 0, 0))
	second.await(isReceipt)
}

func TestSwitchThatFloodsAndNeverReadsHoldsUpNobody(t *testing.T) {
	homes := serve(t)
	flooder, c := call(t, homes, 1), call(t, homes, 0)
	query := &pb.RecordQuery{Scope: &pb.RecordScope{Enrolments: make([]uint32, receipt.MaxEnrolments)}}
	costly := slices.Repeat(transport.AppendMessage(nil, &pb.SwitchMessage{Queries: []*pb.RecordQuery{query}}), 1000)
	for {
		_ = flooder.conn.SetWriteDeadline(time.Now().Add(200 * time.Millisecond))
		if _, err := flooder.conn.Write(costly); err != nil {
			break // The gateway has pushed back.
		}
	}
	for seq := range uint64(20) {
		c.send(report(homes, 0, seq))
		c.await(isReceipt)
	}
}

func TestAnAgentWithAnotherProtocolIsRefused(t *testing.T) {
	homes := serve(t)
	m, own := homes.Plan.Roster().Members[0], transport.NewIdentity(homes.Switches[0])
	config := own.Client(m.Key.Public().Array())
	config.Certificates = []tls.Certificate{own.AmongPeers().Certificate()}
	c := &caller{t, must.Get(tls.Dial("tcp", m.SwitchAddress, config))}
	defer c.conn.Close()
	_ = c.conn.SetDeadline(time.Now().Add(time.Minute))
	_, _ = c.conn.Write(transport.AppendMessage(nil, &pb.SwitchMessage{Epoch: 1, Unenrolled: true})) // It may be closed already.
	if answer, err := transport.ReadFrame(c.conn, receipt.MaxHomeMessage); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("it is answered with %x, %v", answer, err)
	}
}
