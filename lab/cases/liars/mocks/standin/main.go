// The stand-in for c6 and c7. They fill their own lanes, within the lanes' limits, and give the batches to c2 alone.
// They send no vote, which a crashed controller does not either.
package main

import (
	"flag"
	"fmt"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/cases/liars/mocks/peer"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func main() {
	dir := flag.String("dir", "t", "the trial cluster")
	length := flag.Int("length", 170, "each batch's length")
	everyone := flag.Bool("everyone", false, "give the batches to all honest controllers")
	lasts := flag.Duration("for", 20*time.Second, "how long")
	flag.Parse()
	arrived := make(chan struct{}, 1)
	liars := []*peer.Peer{peer.New(*dir, "c6", arrived), peer.New(*dir, "c7", arrived)}
	roster, honest, holders := liars[0].Roster, []ident.Member{1, 2, 3, 4, 5}, []ident.Member{2}
	if *everyone {
		holders = honest
	}
	// An entry of an unknown kind, in a batch from past the head, is only "doubtful", so its sender is not fined.
	entry := make([]byte, *length*lanes.BytesPerWork)
	entry[0] = 0xff
	root, signature := peer.Random(32), peer.Random(64)

	var term, serial, taken uint64
	var tip [2]lanes.Position
	var acked [2]uint64 // how far c2 has acked each lane
	var cut []byte      // the term's newest
	moved := time.Now()
	hear := func(from ident.Member, m *pb.PeerMessage) {
		if t := max(m.GetPing().GetTerm(), m.GetLane().GetTerm()); from == 2 && t > term {
			term, tip, acked, cut = t, [2]lanes.Position{}, [2]uint64{}, nil
		}
		if from != 2 || m.GetLane().GetTerm() != term {
			return
		}
		if c := m.GetLane().GetCut(); c != nil {
			cut = c.Cut
		}
		ids, _ := lanes.ParseIDs(m.GetLane().GetAcks().GetHeld())
		for _, id := range ids {
			if i := int(id.Owner) - 6; i >= 0 && id.From.Count >= acked[i] {
				taken, acked[i] = taken+id.From.Count+1-acked[i], id.From.Count+1
				moved = time.Now()
			}
		}
	}
	time.Sleep(time.Second) // The connections come up.
	for end, report := time.Now().Add(*lasts), time.Now(); time.Now().Before(end); {
		time.Sleep(2 * time.Millisecond)
		for liars[0].Mesh.Drain(hear)+liars[1].Mesh.Drain(func(ident.Member, *pb.PeerMessage) {}) > 0 {
			continue
		}
		if time.Since(report) > time.Second {
			fmt.Printf("%s term %d: c2 took %d batches in the last second\n", time.Now().Format("15:04:05.0"), term, taken)
			report, taken = time.Now(), 0
		}
		// After an outage the lanes go on from the newest cut.
		if time.Since(moved) > 700*time.Millisecond {
			if c, err := lanes.ParseCut(roster, cut); err == nil {
				tip, acked = [2]lanes.Position(c.To[5:]), [2]uint64{c.To[5].Count, c.To[6].Count}
			}
			moved = time.Now()
		}
		var ids []lanes.ID
		for i, l := range liars {
			for term > 0 && tip[i].Count < acked[i]+lanes.WindowBatches-8 {
				serial++
				b := &pb.Batch{Member: uint32(l.ID), Version: 1 << 40, Root: root, Stamp: &pb.Stamp{Incarnation: serial}, Signature: signature, Entries: [][]byte{entry}}
				id := lanes.ID{Owner: l.ID, From: tip[i], Length: evidence.Work(*length), Digest: lanes.Digest(b, evidence.Work(*length))}
				l.SendBulk(lanes.BatchMessage(roster.Epoch, term, id, b), holders...)
				ids, tip[i] = append(ids, id), id.To()
			}
		}
		for _, l := range liars {
			if len(ids) > 0 {
				l.Send(lanes.AcksMessage(roster.Epoch, term, nil, ids, false), honest...)
			}
			l.Mesh.Flush()
		}
	}
}
