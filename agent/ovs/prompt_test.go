package ovs_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// looped is a driver whose frames from the port east come back by west.
type looped struct {
	*attached
	frames sync.Map
}

func (l *looped) Deliver(_ string, frame []byte) { l.frames.Store(string(frame), true) }

// echoes sends a frame once, and waits for it.
func (l *looped) echoes(t *testing.T, text string) {
	t.Helper()
	l.Send("east", []byte(text))
	must.Await(t, "the frame that was sent "+text+" arrives", func() bool {
		_, arrived := l.frames.Load(text)
		return arrived
	})
}

// relay passes each connection to a bridge. It shows the driver's writes to inspect first, and counts some bytes in the answers.
func (b *bridge) relay(t *testing.T, inspect func([]byte), wanted []byte, seen *atomic.Int64) (socket string) {
	socket = b.Socket() + "2"
	l := must.Get(net.Listen("unix", socket))
	t.Cleanup(func() { _ = l.Close() })
	go func() {
		for near, err := l.Accept(); err == nil; near, err = l.Accept() {
			far := must.Get(net.Dial("unix", b.Socket()))
			go func() {
				defer near.Close()
				_, _ = io.Copy(near, &spotter{Conn: far, wanted: wanted, seen: seen})
			}()
			go func() {
				defer far.Close()
				_, _ = io.Copy(far, io.TeeReader(near, inspector(inspect)))
			}()
		}
	}()
	return socket
}

type inspector func([]byte)

func (inspect inspector) Write(b []byte) (int, error) {
	inspect(b)
	return len(b), nil
}

// The tests of whole networks allow links seconds of silence, for the machine's sake. So this one, which needs no clock,
// shows that a change of rules neither holds up the agent's keep-alives nor has the bridge stop for a listing.
func TestAChangeOfRulesHoldsUpNoFrame(t *testing.T) {
	const witness, slowService = "untagged", 2
	b := newBridge(t)
	for port, peer := range map[string]string{"east": "west", "west": "east"} {
		must.Pass(t, b.Configure(t.Context(), "add-port br0 %s -- set Interface %[1]s type=patch options:peer=%s", port, peer))
	}
	must.Pass(t, b.AddFlow(t.Context(), fmt.Sprintf("cookie=%d,priority=5,ip,actions=drop", binary.BigEndian.Uint64([]byte(witness)))))

	var listings, held atomic.Int64
	written := make(chan struct{})
	write := sync.OnceFunc(func() { close(written) })
	defer write()
	socket := b.relay(t, func(request []byte) {
		if bytes.Contains(request, binary.BigEndian.AppendUint64(nil, rule.Cookie|slowService)) {
			held.Add(1)
			<-written
		}
	}, []byte(witness), &listings)

	l := &looped{attached: &attached{flows: map[string]*pb.Flow{}}}
	var err error
	l.Driver, l.stop, err = ovs.Attach(ovs.Config{Socket: socket}, l)
	must.Pass(t, err)
	t.Cleanup(l.stop)
	l.Fence([]string{})
	l.Install([]*pb.Flow{entrance(1, "east")}, nil)
	l.await(t, rule.Cookie|1, ":2")
	l.echoes(t, "after a rule was added")
	atStart := listings.Load()

	l.Install([]*pb.Flow{entrance(1, ""), entrance(slowService, "")}, nil)
	must.Await(t, "the change is on its way", func() bool { return held.Load() > 0 })
	l.echoes(t, "while a change was on its way")
	write()
	l.await(t, rule.Cookie|1, ":0")
	l.echoes(t, "after a rule was replaced")
	l.Install(nil, []*pb.Flow{entrance(1, "")})
	l.await(t, rule.Cookie|1)
	l.echoes(t, "after a rule was removed")
	if n := listings.Load() - atStart; n > 0 {
		t.Errorf("the changes cost %d listings of the table", n)
	}
}

// Other tests wait for a gate to shut, and so cannot tell how long that took.
func TestAGateShutsBeforeALaterDecisionIsCarriedOut(t *testing.T) {
	b := newBridge(t)
	b.addPort(t, "east", 5)
	a := attach(t, ovs.Config{Socket: b.Socket()})
	gateAfter := func(service uint32, trusted ...string) bool {
		a.Fence(append([]string{}, trusted...))
		a.Install([]*pb.Flow{entrance(service, "")}, nil)
		a.await(t, rule.Cookie|uint64(service), ":0")
		return strings.Contains(must.Get(b.Output(t.Context(), "ovs-ofctl --no-names dump-flows br0 table=0")), "in_port=5")
	}
	if !gateAfter(1, "east") {
		t.Fatal("a trusted port has no gate")
	}
	if gateAfter(2) {
		t.Error("the gate is still open")
	}
}
