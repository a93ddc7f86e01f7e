package remote

import (
	"context"
	"errors"
	"net"
	"testing"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestAnAddressWithAZoneIsDialledAsItIsWritten(t *testing.T) {
	c := chain.New(2, 1)
	member := c.Lineage.Roster().Members[0]
	member.APIAddress = "[fe80::1%eth0]:7012"
	dialled := errors.New("dialled")
	server := Controller(transport.NewIdentity(c.Reader), func(_ context.Context, address string) (net.Conn, error) {
		if address != member.APIAddress {
			t.Errorf("it dialled %s", address)
		}
		return nil, dialled
	}, &member)
	if _, err := server.Head(t.Context(), &pb.HeadRequest{}); !errors.Is(err, dialled) {
		t.Errorf("got %v", err)
	}
}
