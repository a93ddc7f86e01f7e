// The stand-in for c6 and c7. Within their lanes' rate, they give c3 batches of junk proofs that are slow to decode. Each such batch
// then loses its place to an empty one that everyone gets, which gives the liar its room back.
package main

import (
	"bytes"
	"flag"
	"fmt"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/cases/liars/mocks/peer"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const victim = 3

// lane is one liar's. It waits for the victim's ack of the long batch, and then of the empty one.
type lane struct {
	*peer.Peer
	tip     lanes.Position
	awaited lanes.ID
	acked   bool
	sent    time.Time
}

func main() {
	dir := flag.String("dir", "t", "the trial cluster")
	plain := flag.Bool("plain", false, "send junk that is refused at its first byte")
	flag.Parse()
	arrived := make(chan struct{}, 1)
	liars := []*lane{{Peer: peer.New(*dir, "c6", arrived)}, {Peer: peer.New(*dir, "c7", arrived)}}
	epoch, honest := liars[0].Roster.Epoch, []ident.Member{1, 2, 3, 4, 5}

	// A bad-entry proof whose carrier is an empty block, then an empty batch, and so on. The decoder makes a new object for each.
	entry := protowire.AppendBytes([]byte{byte(evidence.KindProof), 0x1a}, bytes.Repeat([]byte{0x0a, 0, 0x12, 0}, 1023))
	if *plain {
		clear(entry[1:])
	}
	var entries [][]byte
	for range lanes.BlockLength / lanes.Length(must.Get(evidence.Parse(entry))) {
		entries = append(entries, entry)
	}
	root, signature := peer.Random(32), peer.Random(64)

	var term, taken uint64
	var cut []byte
	hear := func(from ident.Member, m *pb.PeerMessage) {
		if t := m.GetLane().GetTerm(); from == victim && t > term {
			term, cut = t, nil
			for _, l := range liars {
				*l = lane{Peer: l.Peer}
			}
		}
		if from != victim || m.GetLane().GetTerm() != term {
			return
		}
		if c := m.GetLane().GetCut(); c != nil {
			cut = c.Cut
		}
		ids, _ := lanes.ParseIDs(m.GetLane().GetAcks().GetHeld())
		for _, id := range ids {
			for _, l := range liars {
				l.acked = l.acked || id == l.awaited
			}
		}
	}
	offer := func(l *lane, entries [][]byte, length evidence.Work, to ...ident.Member) {
		b := &pb.Batch{Member: uint32(l.ID), Root: root, Stamp: &pb.Stamp{Incarnation: uint64(time.Now().UnixNano())}, Signature: signature, Entries: entries}
		l.awaited, l.acked, l.sent = lanes.ID{Owner: l.ID, From: l.tip, Length: length, Digest: lanes.Digest(b, length)}, false, time.Now()
		l.SendBulk(lanes.BatchMessage(epoch, term, l.awaited, b), to...)
		l.Mesh.Flush()
	}
	time.Sleep(time.Second) // The connections come up.
	for report := time.Now(); ; time.Sleep(2 * time.Millisecond) {
		for liars[0].Mesh.Drain(hear)+liars[1].Mesh.Drain(func(ident.Member, *pb.PeerMessage) {}) > 0 {
			continue
		}
		if time.Since(report) > time.Second {
			fmt.Println(taken, "MiB taken")
			report = time.Now()
		}
		for i, l := range liars {
			switch long := l.awaited.Length == lanes.BlockLength; {
			case term == 0:
			case l.acked && long:
				taken++
				offer(l, nil, lanes.MinLength, honest...)
			case l.acked:
				l.tip = l.awaited.To()
				offer(l, entries, lanes.BlockLength, victim)
			case time.Since(l.sent) > time.Second: // Start, or start again, from the newest cut.
				if c, err := lanes.ParseCut(l.Roster, cut); err == nil {
					l.tip = c.To[5+i]
				}
				offer(l, nil, lanes.MinLength, honest...)
			}
		}
	}
}
