package wan

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net"

	"golang.org/x/time/rate"
)

// floodSockets is enough sources to reach most of a controller's sockets, and floodBatch how many datagrams each sends at a time.
const floodSockets, floodBatch = 64, 30

// Flood sends false datagrams until ctx ends, and returns how many. They go only where this access's switches send theirs.
// A third are replays of those, a third have one byte changed, and a third are random.
func (a *Access) Flood(ctx context.Context, perSecond int) (sent int, _ error) {
	if perSecond == 0 {
		return 0, nil
	}
	var sources [floodSockets]*net.UDPConn
	for i := range sources {
		source, err := net.ListenUDP("udp", nil)
		if err != nil {
			return 0, err
		}
		defer source.Close()
		sources[i] = source
	}
	var data []byte
	var model *datagram
	noise := rand.NewChaCha8([32]byte{})
	for pace := rate.NewLimiter(rate.Limit(perSecond), floodBatch+perSecond/10); pace.WaitN(ctx, floodBatch) == nil; {
		model = cmp.Or(a.overheard.Swap(nil), model)
		source := sources[rand.N(floodSockets)]
		for i := 0; model != nil && i < floodBatch; i++ {
			switch data = append(data[:0], model.data...); i % 3 {
			case 1:
				data[rand.N(len(data))]++
			case 2:
				_, _ = noise.Read(data) // It never fails.
			}
			if _, err := source.WriteToUDPAddrPort(data, model.ends.Remote); err == nil {
				sent++
			}
		}
	}
	return sent, nil
}
