package relay

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// cross returns the sizes of the parcels that have crossed a link within some time. Each frame takes from 1 to 3 ms.
func cross(t *testing.T, within time.Duration, sizes ...int) (came []int) {
	now, random := time.Unix(1e9, 0), rand.New(rand.NewPCG(1, 1))
	ends := [2]pipe{newPipe(1<<20, answerRate), newPipe(1<<20, answerRate)}
	content := make([]byte, slices.Max(sizes))
	for i := range content {
		content[i] = byte(random.Uint32())
	}
	for _, size := range sizes {
		ends[0].out.add(&pb.RelayParcel{Content: content[:size]})
	}
	arrivals := map[[2]int][]*pb.RelayFrame{}
	for ms := range int(within.Milliseconds()) {
		now = now.Add(time.Millisecond)
		for i := range ends {
			for _, f := range arrivals[[2]int{ms, i}] {
				ends[i].out.acknowledged(f.TakenStream, f.Taken)
				for _, p := range ends[i].in.take(now, f) {
					if came = append(came, len(p.Content)); !bytes.HasPrefix(content, p.Content) {
						t.Fatal("a parcel is garbled")
					}
				}
			}
			for _, f := range ends[i].frames(now, random) {
				at := [2]int{ms + 1 + random.IntN(3), 1 - i}
				arrivals[at] = append(arrivals[at], f)
			}
		}
	}
	return came
}

func TestFramesThatOvertakeEachOtherCostNoResend(t *testing.T) {
	if came := cross(t, 500*time.Millisecond, 128<<10); len(came) != 1 {
		t.Error("a page has not crossed")
	}
}

func TestAReceiptOvertakesThePagesThatWait(t *testing.T) {
	if came := cross(t, time.Second, 50_000, 50_001, 50_002, 1000); !slices.Equal(came, []int{50_000, 1000, 50_001, 50_002}) {
		t.Errorf("they came as %v", came)
	}
}
