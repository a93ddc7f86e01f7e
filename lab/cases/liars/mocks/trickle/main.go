// With -key this is a switch that reports some flows, through the public agent package. Without, it stands in for c4: it
// keeps every certified block, and gives one true block, after 89 ms, to whoever asks for a run. That is just within the
// 100 ms after which a follower asks another peer.
package main

import (
	"context"
	"flag"
	"fmt"
	"iter"
	"net/netip"
	"os"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/cases/liars/mocks/peer"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func main() {
	key, gone := flag.String("key", "", "a switch's key file"), flag.Bool("gone", false, "answer that the blocks are gone, as the others do")
	flag.Parse()
	if *key != "" {
		report(*key)
		return
	}
	arrived := make(chan struct{}, 1)
	l := peer.New("t", "c4", arrived)
	var sending sync.Mutex
	send := func(to ident.Member, m *pb.PeerMessage) {
		sending.Lock()
		defer sending.Unlock()
		l.SendBulk(m, to)
		l.Mesh.Flush()
	}
	runs, have := map[uint64]*pb.CertifiedRun{}, uint64(0) // runs has the run that goes on from each height.
	hear := func(from ident.Member, m *pb.PeerMessage) {
		if run := m.GetCatchupReply().GetRun(); run != nil {
			for end := must.Get(cert.ParseHeader(run.Certificate.Header)); have < end.Height; have++ {
				runs[have] = run
			}
		}
		if r := m.GetCatchupRequest(); r != nil {
			reply, wait := &pb.CatchupReply{Id: r.Id, Kind: &pb.CatchupReply_Lack{Lack: pb.CatchupLack_CATCHUP_LACK_GONE}}, 89*time.Millisecond
			if run := runs[r.Height]; r.GetRun() != nil && run != nil && !*gone {
				reply.Kind = &pb.CatchupReply_Run{Run: run}
				fmt.Println("gave a run after", r.Height)
			}
			time.AfterFunc(wait, func() { send(from, &pb.PeerMessage{Kind: &pb.PeerMessage_CatchupReply{CatchupReply: reply}}) })
		}
	}
	for poll := time.Tick(20 * time.Millisecond); ; {
		select {
		case <-arrived:
		case <-poll:
			request := &pb.CatchupRequest{Epoch: l.Roster.Epoch, Height: have, Kind: &pb.CatchupRequest_Run{Run: new(pb.RunRequest)}}
			send(2, &pb.PeerMessage{Kind: &pb.PeerMessage_CatchupRequest{CatchupRequest: request}})
		}
		for l.Mesh.Drain(hear) > 0 {
			continue
		}
	}
}

type table struct{}

func (table) Ports() []agent.Port { return nil }
func (table) Send(string, []byte) {}
func (table) Flows() iter.Seq[*pb.Flow] {
	return func(yield func(*pb.Flow) bool) {
		for i := range 250_000 {
			to := netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(i >> 16), byte(i >> 8), byte(i)}), 32)
			if !yield(&pb.Flow{Priority: 100, Match: &pb.Match{Prefix: agent.PrefixBytes(to)}, Actions: []*pb.Action{{Kind: &pb.Action_Output{Output: "port1"}}}}) {
				return
			}
		}
	}
}

func report(key string) {
	a := must.Get(agent.New(agent.Config{
		Key: must.Get(agent.ParseKey(string(must.Get(os.ReadFile(key))))), Trust: must.Get(agent.ParseTrust(must.Get(os.ReadFile("t/trust")))), Driver: table{},
	}))
	go func() { _ = a.Run(context.Background()) }()
	for time.Sleep(time.Second); !a.Status().Settled; {
		time.Sleep(200 * time.Millisecond)
	}
}
