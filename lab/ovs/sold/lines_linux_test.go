package sold

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/internal/switches/pipeline"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/tools"
	"github.com/cairn-sdn/cairn/lab/ovs/fleet"
	"github.com/cairn-sdn/cairn/lab/ovs/netns"
	"github.com/cairn-sdn/cairn/lab/ovs/outside"
)

// transfer sends a megabyte by TCP. Every host with that address listens, and only the first of them may be reached.
func (n *network) transfer(from *netns.Space, address string, hosts ...*netns.Space) {
	n.Helper()
	address = net.JoinHostPort(address, "5000")
	data := make([]byte, 1<<20)
	_, _ = rand.Read(data) // It never fails.
	for i, host := range hosts {
		var listener net.Listener
		must.Pass(n, host.Do(func() (err error) {
			listener, err = net.Listen("tcp", address)
			return err
		}))
		defer listener.Close()
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				if i > 0 {
					n.Errorf("another customer's host was reached from %v", conn.RemoteAddr())
				}
				_, _ = conn.Write(data) // The reader misses what is not written.
				_ = conn.Close()
			}
		}()
	}
	var conn net.Conn
	must.Eventually(n, func() error {
		return from.Do(func() (err error) {
			conn, err = net.DialTimeout("tcp", address, 3*time.Second)
			return err
		})
	})
	defer conn.Close()
	must.Pass(n, conn.SetDeadline(time.Now().Add(time.Minute)))
	if got, err := io.ReadAll(conn); err != nil || !bytes.Equal(got, data) {
		n.Fatalf("%d of %d bytes came from %s: %v", len(got), len(data), address, err)
	}
}

// lease has one host get an address from another by DHCP. It changes nothing but a file of leases.
func (n *network) lease(client, server *netns.Space, address string) {
	n.Helper()
	tools.Need(n, "dnsmasq", "dhclient")
	dir := n.TempDir()
	daemon := exec.CommandContext(n.Context(), "dnsmasq", "--no-daemon", "--conf-file=/dev/null", "--port=0", "--no-ping", "--interface=eth0",
		"--dhcp-range="+address+","+address, "--dhcp-leasefile="+filepath.Join(dir, "given"))
	asker := exec.CommandContext(n.Context(), "dhclient", "-d", "-cf", "/dev/null", "-sf", "/bin/true", "-pf", filepath.Join(dir, "pid"), "-lf", filepath.Join(dir, "got"), "eth0")
	for space, cmd := range map[*netns.Space]*exec.Cmd{server: daemon, client: asker} {
		must.Pass(n, space.Start(cmd))
		n.Cleanup(func() { _ = cmd.Wait() }) // It is killed.
	}
	must.Eventually(n, func() error {
		if got, _ := os.ReadFile(filepath.Join(dir, "got")); !bytes.Contains(got, []byte("fixed-address "+address+";")) {
			return fmt.Errorf("the leases are %q", got)
		}
		return nil
	})
}

func TestTwoCustomersWithTheSameAddressesEachHaveALine(t *testing.T) {
	n := newNetwork(t, func(o *fleet.Options) { o.KeepAlive = time.Second })
	red, blue := [2]*netns.Space{n.host("a", "red", 1), n.host("z", "red", 2)}, [2]*netns.Space{n.host("a", "blue", 1), n.host("z", "blue", 2)}
	n.plan("--service", "red,e-line,a,z,from_port=red,to_port=red")
	n.write("name,type,prefix,from,from_port,to,to_port\nblue,e-line,,z,blue,a,blue\n")
	converse := func(firewall string) {
		t.Helper()
		n.awaitPath("a "+firewall+" z", "red")
		n.awaitPath("z "+firewall+" a", "shop/blue")
		for _, address := range []string{"10.0.0.%d", "fd00::%d"} {
			n.transfer(red[0], fmt.Sprintf(address, 2), red[1], blue[1])
			n.transfer(blue[1], fmt.Sprintf(address, 1), blue[0], red[0])
		}
	}
	converse("f1")
	n.lease(red[0], red[1], "10.0.0.77")
	n.lease(blue[0], blue[1], "10.0.0.88")

	traced := decode[struct {
		Ways []struct{ Fate, Fault string }
	}](n, "trace", "shop/blue")
	if fmt.Sprint(traced.Ways) != "[{delivered } {delivered }]" {
		t.Errorf("the trace is %v", traced)
	}
	if counts := decode[struct{ Services, Carrying int }](n, "service", "status"); counts.Services != 2 || counts.Carrying != 2 {
		t.Errorf("the status is %+v", counts)
	}
	n.ctl("audit")

	must.Pass(t, n.StopAgent("f1"))
	n.Bridges["f1"].Crash()
	converse("f2")
}

// A frame that some bridge took for its own would not come out, or would come out elsewhere.
func TestALineCarriesAnyFrameUnchangedEvenCairnsOwn(t *testing.T) {
	n := newNetwork(t, func(o *fleet.Options) { o.BFD, o.KeepAlive = time.Second, time.Second })
	machine := must.Get(outside.New())
	t.Cleanup(func() { must.Pass(t, machine.Close()) })
	for _, sw := range []string{"a", "z"} {
		for _, port := range []string{"whole", "trunk"} {
			n.plug(machine.Space, sw+"."+port, sw, port)
		}
	}
	var mu sync.Mutex
	out, seen := map[int][]string{}, map[string]outside.Frame{}
	must.Pass(t, machine.Listen(func(port string, f outside.Frame) {
		if number, ours := f.Number(); ours {
			mu.Lock()
			defer mu.Unlock()
			out[number] = append(out[number], fmt.Sprintf("%s %x", port, f))
		}
	}))
	n.write("name,prefix,from,from_port,from_vlan,to,to_port,to_vlan\nwhole,e-line,a,whole,,z,whole,\nseven,e-line,a,trunk,7,z,trunk,70\neight,e-line,a,trunk,8,z,trunk,80\n")
	n.awaitPath("a f1 z", "shop/whole", "shop/seven", "shop/eight")

	// expected has, for each frame that was sent, the one way in which it may come out.
	var expected []string
	carry := func(in string, sent outside.Frame, exit string, comes outside.Frame) {
		t.Helper()
		first := len(expected)
		must.Eventually(t, func() error {
			must.Pass(t, machine.Put(in, sent.Numbered(len(expected))))
			expected = append(expected, fmt.Sprintf("%s %x", exit, comes.Numbered(len(expected))))
			mu.Lock()
			defer mu.Unlock()
			for number := range out {
				if number >= first {
					return nil
				}
			}
			return fmt.Errorf("%x does not come out at %s", sent, exit)
		})
	}

	// Cairn's own frames are those of a link, with its real tokens and another customer's real header.
	stop := must.Get(n.Bridges["f1"].Tap(true, func(s netns.Sighting) {
		mu.Lock()
		defer mu.Unlock()
		seen[fmt.Sprintf("%s %t %x", s.Interface, s.Outgoing, s.Head[12:14])] = slices.Concat(s.Head[:min(len(s.Head), 1400)], outside.Payload(16))
	}))
	plain := outside.To("10.0.0.2", 7).Frame()
	carry("a.trunk", plain.Tagged(8), "z.trunk", plain.Tagged(80))
	carry("z.trunk", plain.Tagged(80), "a.trunk", plain.Tagged(8))
	must.Await(t, "headers, link frames and BFD, each way on both links", func() bool {
		mu.Lock()
		defer mu.Unlock()
		return len(slices.DeleteFunc(slices.Collect(maps.Keys(seen)), func(kind string) bool {
			return !slices.Contains([]string{"894f", "88b5", "0800"}, kind[len(kind)-4:])
		})) == 12
	})
	must.Get(stop())

	frames := slices.Collect(maps.Values(seen))
	lldp, bpdu := pipeline.LinkFrameAddress, [6]byte{0x01, 0x80, 0xc2}
	frames = append(frames, outside.To("10.0.0.2", 7).Sized(1500).Frame(), outside.Ethernet(0x0806, outside.Payload(46)), outside.Ethernet(openflow.TypeMPLS, outside.Payload(60)),
		outside.Ethernet(0x88cc, outside.Payload(60)).Addressed(lldp, outside.SenderMAC), outside.Ethernet(60, outside.Payload(60)).Addressed(bpdu, outside.SenderMAC))
	frames = append(frames, plain.Tagged(8), plain.Tagged(5, 6).TaggedAs(outside.Dot1AD, 0xa009))
	for _, f := range frames {
		carry("a.whole", f, "z.whole", f)
		carry("z.whole", f, "a.whole", f)
		carry("a.trunk", f.Tagged(7), "z.trunk", f.Tagged(70))
		carry("z.trunk", f.Tagged(70), "a.trunk", f.Tagged(7))
	}
	mu.Lock()
	defer mu.Unlock()
	for number, exits := range out {
		if len(exits) > 1 || exits[0] != expected[number] {
			t.Errorf("a frame came out as\n%s\nand not as\n%s", strings.Join(exits, "\n"), expected[number])
		}
	}
}
