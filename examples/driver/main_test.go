package main

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/notary"
)

func TestTwoToysGetTheirLinkAndFlowsCertified(t *testing.T) {
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	homes := notary.Serve(t, &netfile.Network{
		Switches: []netfile.Switch{{Name: "a", Region: "r", Role: netfile.Edge}, {Name: "b", Region: "r", Role: netfile.Edge}},
		Links:    []netfile.Link{{A: "a", APort: "1", B: "b", BPort: "1", Cost: 42}},
	})
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	var reserved [2]net.PacketConn
	for i := range reserved {
		conn, err := net.ListenPacket("udp", "127.0.0.1:0")
		check(err)
		reserved[i] = conn
	}
	for i, key := range homes.Switches {
		keyPath, trustPath, toy := filepath.Join(t.TempDir(), "key"), filepath.Join(t.TempDir(), "trust"), newToy()
		check(os.WriteFile(keyPath, []byte(key.Secret()), 0o600))
		check(os.WriteFile(trustPath, homes.Lineage().Bytes(), 0o600))
		check(reserved[i].Close())
		check(toy.addPort(fmt.Sprintf("1=%s,%s", reserved[i].LocalAddr(), reserved[1-i].LocalAddr())))
		running.Go(func() {
			commands := strings.NewReader("add 10.0.0.0/8 1\nadd 2001:db8::/32 1\ndelete 10.0.0.0/8\n")
			if err := run(t.Context(), toy, keyPath, trustPath, commands); err != nil {
				t.Error(err)
			}
		})
	}
	must.Await(t, "the link, the conditions and one flow each are certified", func() bool {
		v := homes.View()
		return v.Costs().At(0) == 42 && v.Stream(0).Flows == 3 && v.Stream(1).Flows == 3
	})
}
