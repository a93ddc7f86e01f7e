//go:build rig

package mesh

import (
	"encoding/binary"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

var (
	oneWay = flag.Duration("way", 12500*time.Microsecond, "")
	mbit   = flag.Float64("mbit", 1000, "")
	loss   = flag.Float64("loss", 0, "")
	udp    = flag.Bool("udp", true, "")
	cuts   = flag.Int("cut", 0, "")
	span   = flag.Duration("span", 8*time.Second, "")
	bulk   = flag.Bool("bulk", false, "")
	stall = flag.Duration("stall", 0, "")
	cc     = flag.String("cc", "bbr", "")
)

// TestRig joins two meshes through a TUN device with a delay, a rate and a loss. Run it in a network namespace of its own.
func TestRig(t *testing.T) {
	fd := must.Get(unix.Open("/dev/net/tun", unix.O_RDWR, 0))
	req := must.Get(unix.NewIfreq("rig"))
	req.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	must.Pass(t, unix.IoctlIfreq(fd, unix.TUNSETIFF, req))
	must.Pass(t, exec.Command("sh", "-ec", "ip addr add 10.0.0.1/32 dev rig; ip link set rig up txqueuelen 10000; ip route add 10.0.0.2 dev rig congctl "+*cc).Run())
	type packet struct {
		due time.Time
		b   []byte
	}
	var mu sync.Mutex
	var queued time.Duration
	ways := [2]chan packet{make(chan packet, 1<<16), make(chan packet, 1<<16)}
	go func() {
		var free [2]time.Time
		for {
			b := make([]byte, 1600)
			n, _ := unix.Read(fd, b)
			if n < 24 || b[0]>>4 != 4 || rand.Float64() < *loss {
				continue
			}
			b[15], b[19] = b[19], b[15]
			way := 0
			if binary.BigEndian.Uint16(b[22:]) == 7001 || binary.BigEndian.Uint16(b[20:]) == 7002 {
				way = 1
			}
			now := time.Now()
			if free[way].Before(now) {
				free[way] = now
			}
			free[way] = free[way].Add(time.Duration(float64(n) * 8000 / *mbit))
			mu.Lock()
			queued = max(queued, free[way].Sub(now))
			mu.Unlock()
			ways[way] <- packet{free[way].Add(*oneWay), b[:n]}
		}
	}()
	for _, way := range ways {
		go func() {
			for p := range way {
				time.Sleep(time.Until(p.due))
				_, _ = unix.Write(fd, p.b)
			}
		}()
	}
	roster, private := new(cert.Roster), []keys.Private[keys.Controller]{keys.Generate[keys.Controller](), keys.Generate[keys.Controller]()}
	for i, key := range private { // The sum of their numbers gives them the first turn to pad.
		roster.Members = append(roster.Members, cert.Member{ID: ident.Member(i + 4), Key: keys.NewVerifier(key.Public()), PeerAddress: fmt.Sprint("10.0.0.2:", 7001+i)})
	}
	var meshes []*Mesh
	for i, key := range private {
		m := New(Config{Self: ident.Member(i + 4), Identity: transport.NewIdentity(key), Dial: transport.TCP{}.Dial, Arrived: func() {},
			Offence: func(w string, err error) { t.Error(err) }, Log: slog.New(slog.DiscardHandler)}, roster)
		addr := fmt.Sprint("10.0.0.1:", 7001+i)
		if m.Serve(must.Get(net.Listen("tcp", addr))); *udp {
			m.UseDatagrams(must.Get(transport.TCP{}.PollUDP(addr)))
		}
		meshes = append(meshes, m)
	}
	var waits []time.Duration
	began, resting, rounds := time.Now(), 0, 0
	var burstAt time.Time
	var burstTook time.Duration
	var padQueue time.Duration
	for vote, cut := began, began.Add(1200*time.Millisecond); time.Since(began) < *span; time.Sleep(200 * time.Microsecond) {
		now := time.Now()
		if now.After(vote) {
			vote = vote.Add(2 * time.Millisecond)
			for i, m := range meshes {
				if i == 1 && now.Sub(began)%(2*time.Second) > 2*time.Second-*stall {
					continue
				}
				m.Send(now, []ident.Member{ident.Member(5 - i)}, Normal, &pb.PeerMessage{Kind: &pb.PeerMessage_Vote{Vote: &pb.Vote{Height: uint64(now.Sub(began)), Signature: make([]byte, 110)}}})
			}
		}
		if now.After(cut) && *cuts > 0 {
			cut = cut.Add(5 * time.Millisecond)
			meshes[0].Send(now, []ident.Member{5}, Normal, batchOf(*cuts))
		}
		if *bulk && burstAt.IsZero() && now.Sub(began) > *span-time.Second {
			mu.Lock()
			burstAt, padQueue = now, queued
			mu.Unlock()
			for range 12 {
				meshes[0].Send(now, []ident.Member{5}, Bulk, batchOf(64000))
			}
		}
		for i, m := range meshes {
			if i == 1 && now.Sub(began)%(2*time.Second) > 2*time.Second-*stall {
				continue
			}
			m.Drain(func(_ ident.Member, msg *pb.PeerMessage) {
				if v := msg.GetVote(); v != nil && i == 1 && time.Duration(v.Height) > 500*time.Millisecond && burstAt.IsZero() {
					waits = append(waits, time.Since(began)-time.Duration(v.Height)-*oneWay)
				} else if b := msg.GetBlock(); b != nil && len(b.Entries[0]) == 64000 {
					burstTook = time.Since(burstAt) - *oneWay
				}
			})
			m.Flush()
		}
		if rounds++; !meshes[0].Links()[0].Datagrams {
			resting++
		}
	}
	slices.Sort(waits)
	ms := func(d time.Duration) int64 { return d.Milliseconds() }
	n := len(waits)
	fmt.Println(os.Args[2:], "votes p50/90/99/max", ms(waits[n/2]), ms(waits[n*9/10]), ms(waits[n*99/100]), ms(waits[n-1]), "tcp%", 100*resting/rounds, "KB", meshes[0].Links()[0].Sent>>10, "queue", ms(padQueue), "burst", ms(burstTook))
	os.Exit(0)
}
