package transport_test

import (
	"net"
	"testing"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestDatagramsToDeadNeighboursLeaveRoomForALiveOnes(t *testing.T) {
	conn, space := filledByDeadNeighbours(t)
	var live *net.UDPConn
	must.Pass(t, space.Do(func() (err error) {
		live, err = net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(192, 0, 2, 1)})
		return err
	}))
	defer live.Close()
	to, first := live.LocalAddr().(*net.UDPAddr).AddrPort(), make([]byte, 16)
	conn.Send([]byte("a receipt"), transport.Ends{Remote: to})
	must.Get(live.WriteToUDPAddrPort([]byte("nothing"), to))
	known.Wrong(t, "dead-switches-crowd-out-receipts", string(first[:must.Get(live.Read(first))]), "a receipt", "nothing")
}
