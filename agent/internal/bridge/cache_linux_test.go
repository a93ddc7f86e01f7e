package bridge

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cairn-sdn/cairn/agent/internal/layout"
	"github.com/cairn-sdn/cairn/agent/internal/vswitchd"
	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Some releases can miss an entry when they rewrite their cache, so none may outlive a change. The one here is for other packets.
func TestEveryChangeOfFlowsEmptiesTheCache(t *testing.T) {
	s, ctx := newLone(t), t.Context()
	release := strings.Fields(must.Get(s.bridge.Ask(ctx, "version")))[3]
	must.Pass(t, s.bridge.Configure(ctx, "set Open_vSwitch . other_config:max-idle=600000"))
	s.adopt(sender, layout.Use{Role: layout.Tenant})
	s.adopt("red", layout.Use{Role: layout.Tenant})
	s.plug("own")
	must.Pass(t, errors.Join(s.bridge.Change(ctx, "add-port br0 own"), s.bridge.AddFlow(ctx, "priority=9,udp,tp_dst=77,actions=output:br0")))
	own := s.listen("own", 0)
	cached := func() bool { return strings.Contains(must.Get(s.bridge.Ask(ctx, "dpctl/dump-flows")), "dst=77") }
	rule := ingress(1, sender, prefixOf(0), 1).Entry().Flow()
	for _, change := range []func(){
		func() { s.carry("red") },
		func() {
			must.Pass(t, s.bridge.Configure(ctx, "-- --id=@t create Flow_Table flow_limit=0 overflow_policy=refuse -- set Bridge cairn flow_tables:2=@t"))
			s.worker.book.Install(nil, []*pb.Flow{rule})
		},
		func() {
			s.stop()
			s.config.ReportOnly = true
			s.start()
		},
		func() {
			if testbed.Datapath() != "netdev" || !vswitchd.MissesEntries(release) {
				t.Skipf("the rest is only for a datapath that misses entries, and this is %s", release)
			}
			must.Pass(t, s.bridge.AddFlow(ctx, "priority=1,tcp,actions=drop"))
		},
	} {
		// A sweep for the last change may still be due.
		elapsed.Pause(ctx, 3*vswitchd.SweepAgain)
		s.until(func() bool {
			_, _ = own.WriteToUDP([]byte{0}, &net.UDPAddr{IP: net.IPv4(10, 9, 9, 9), Port: 77}) // It is sent again.
			return cached()
		})
		change()
		s.until(func() bool { return !cached() })
	}
}

type inspector func([]byte)

func (inspect inspector) Write(b []byte) (int, error) {
	inspect(b)
	return len(b), nil
}

// relay has the agent reach Cairn's bridge by another folder, and shows each of its writes to inspect first.
func (s *lone) relay(inspect inspector) {
	dir := filepath.Join(s.bridge.Folder(), "r")
	must.Pass(s, os.Mkdir(dir, 0o700))
	l := must.Get(net.Listen("unix", filepath.Join(dir, "cairn.mgmt")))
	s.Cleanup(func() { _ = l.Close() })
	for _, e := range must.Get(os.ReadDir(s.bridge.Folder())) {
		_ = os.Symlink(filepath.Join("..", e.Name()), filepath.Join(dir, e.Name())) // That one is taken.
	}
	go func() {
		for near, err := l.Accept(); err == nil; near, err = l.Accept() {
			far := must.Get(net.Dial("unix", filepath.Join(s.bridge.Folder(), "cairn.mgmt")))
			go func() { _, _ = io.Copy(near, far); _ = near.Close() }()
			go func() { _, _ = io.Copy(far, io.TeeReader(near, inspect)); _ = far.Close() }()
		}
	}()
	s.config.Switch.Daemon = vswitchd.Daemon(dir)
}

type listener struct {
	sink
	frames sync.Map
}

func (l *listener) Deliver(_ string, frame []byte) { l.frames.Store(string(frame), true) }

// The tests of whole networks allow links seconds of silence, for the machine's sake. So this one, which needs no clock,
// shows that a change of rules neither holds up the agent's keep-alives nor has the bridge stop for a listing.
func TestAChangeOfRulesHoldsUpNoFrame(t *testing.T) {
	const slowService, multipart, flowStats = 2, 18, 1
	s := newLone(t)
	must.Pass(t, errors.Join(testbed.Wire(t.Context(), s.bridge.Space, "east", s.bridge.Space, "west"), s.bridge.Plug(t.Context(), "east", "west")))
	must.Pass(t, s.config.Switch.AdoptAll(t.Context(), map[string]layout.Use{"east": {Role: layout.Link}, "west": {Role: layout.Link}}))
	s.adopt(sender, layout.Use{Role: layout.Tenant})
	s.stop()
	var listings, held atomic.Int64
	written := make(chan struct{})
	write := sync.OnceFunc(func() { close(written) })
	defer write()
	s.relay(func(request []byte) {
		if len(request) > 9 && request[1] == multipart && request[9] == flowStats {
			listings.Add(1)
		}
		if bytes.Contains(request, binary.BigEndian.AppendUint64(nil, 0xca12<<48|slowService)) {
			held.Add(1)
			<-written
		}
	})
	w, a, err := completed(s.config)
	must.Pass(t, err)
	l := &listener{sink: a}
	s.worker = w
	s.serve(w.serve, l)
	echoes := func(text string) {
		w.ports.Send("east", []byte(text))
		must.Await(t, "the frame that was sent "+text, func() bool { _, arrived := l.frames.Load(text); return arrived })
	}
	s.decide(ingress(1, sender, prefixOf(1), 1))
	echoes("after a rule was added")
	atStart := listings.Load()

	slow := ingress(slowService, sender, prefixOf(2), 1).Entry().Flow()
	w.book.Install([]*pb.Flow{ingress(1, sender, prefixOf(1), 2).Entry().Flow(), slow}, nil)
	must.Await(t, "the change is on its way", func() bool { return held.Load() > 0 })
	echoes("while a change was on its way")
	write()
	s.await(2)
	echoes("after a rule was replaced")
	w.book.Install(nil, []*pb.Flow{slow})
	s.decide(ingress(3, sender, prefixOf(3), 1))
	echoes("after a rule was removed")
	if n := listings.Load() - atStart; n > 0 {
		t.Errorf("the changes cost %d listings of the table", n)
	}
}
