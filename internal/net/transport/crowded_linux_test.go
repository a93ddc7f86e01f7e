package transport_test

import (
	"net"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestDatagramsToDeadNeighboursLeaveRoomForALiveOnes(t *testing.T) {
	conn, space := filledByDeadNeighbours(t, 2)
	var live *net.UDPConn
	must.Pass(t, space.Do(func() (err error) {
		live, err = net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(192, 0, 2, 1)})
		return err
	}))
	defer live.Close()
	to, first := live.LocalAddr().(*net.UDPAddr).AddrPort(), make([]byte, 16)
	conn.Send([]byte("a receipt"), transport.Ends{Remote: to, Arrived: time.Now().Add(time.Hour).UnixNano()}) // No stall makes that long ago.
	must.Get(live.WriteToUDPAddrPort([]byte("nothing"), to))
	if got := string(first[:must.Get(live.Read(first))]); got != "a receipt" {
		t.Errorf("the live one first gets %q", got)
	}
}
