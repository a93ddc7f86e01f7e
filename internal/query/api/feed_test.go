package api

import (
	"fmt"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/catchup"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestACommitDoesNotWaitForAMirror(t *testing.T) {
	feed, step := NewFeed(nil), chain.New(4, 1).Next(1, 1)
	feed.serving.Lock()
	feed.Add(time.Now(), catchup.Keep(step.Head.Finals([]*pb.Block{step.Block})), step.Head)
	feed.serving.Unlock()
	reply := feed.serve(caller{}, &pb.CatchupRequest{Epoch: 1, Kind: &pb.CatchupRequest_Run{Run: &pb.RunRequest{}}})()
	if len(reply.GetRun().GetBlocks()) != 1 {
		t.Errorf("the block that came while a mirror was served is lost: %v", reply)
	}
}

func TestOneKeyCannotTakeEverySeat(t *testing.T) {
	pieces, now := NewFeed(nil).pieces, time.Now()
	seated := func(key string) (n int) {
		for i := range 100 {
			if _, ok := pieces.take(now, caller{key, fmt.Sprint(i)}); ok {
				n++
			}
		}
		return n
	}
	if got := [...]int{seated("a"), seated("a"), seated("b"), seated("c")}; got != [...]int{2, 2, 2, 0} {
		t.Errorf("the keys got %v seats", got)
	}
	if now = now.Add(seatIdle + 1); seated("c") != 2 {
		t.Error("idle seats were not given up")
	}
}
