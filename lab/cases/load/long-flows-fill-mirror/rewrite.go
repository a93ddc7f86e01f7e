// Rewrite is a switch with 200 flows, which it changes again as soon as the last change is saved.
//
//	rewrite KEY TRUST BYTES_IN_EACH_OF_16_ACTIONS
//
// It prints how many changes have been saved.
package main

import (
	"context"
	"fmt"
	"iter"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/proto/pb"
)

type toy struct {
	agent.NopObserver
	mu    sync.Mutex
	flows []*pb.Flow
	saved chan struct{}
}

func (*toy) Ports() []agent.Port           { return nil }
func (*toy) Send(string, []byte)           {}
func (t *toy) Certified(agent.Tag, uint64) { t.saved <- struct{}{} }

func (t *toy) Flows() iter.Seq[*pb.Flow] {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Values(slices.Clone(t.flows))
}

func main() {
	const flows = 200
	t, size := &toy{saved: make(chan struct{}, flows)}, get(strconv.Atoi(os.Args[3]))
	a := get(agent.New(agent.Config{
		Key: get(agent.ParseKey(string(get(os.ReadFile(os.Args[1]))))), Trust: get(agent.ParseTrust(get(os.ReadFile(os.Args[2])))), Driver: t, Observer: t,
	}))
	go func() { _ = a.Run(context.Background()) }()
	actions := slices.Repeat([]*pb.Action{{Kind: &pb.Action_Other{Other: "note:" + strings.Repeat("0", size-5)}}}, 16)
	for round := uint64(1); ; round++ {
		t.mu.Lock()
		t.flows = nil
		for i := range uint32(flows) {
			t.flows = append(t.flows, &pb.Flow{Table: 1, Priority: i, Cookie: round, Match: &pb.Match{}, Actions: actions})
			get(0, a.SetFlow(t.flows[i], agent.Tag(round*flows)+agent.Tag(i)))
		}
		t.mu.Unlock()
		for range flows {
			<-t.saved
		}
		fmt.Println(round * flows)
	}
}

func get[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
