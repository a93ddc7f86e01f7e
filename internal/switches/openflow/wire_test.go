package openflow

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net"
	"reflect"
	"strings"
	"testing"
)

// monitored is what Open vSwitch 3.1 said of "ip,nw_dst=11.0.0.0/8,actions=output:3,goto_table:1".
const monitored = `05130060 00000000 00100000 00000000 00500001 00000000 00008000 00000000 00000000 00000000 00010016 80000a02
	08008000 19080b00 0000ff00 00000000 00040018 00000000 00000010 00000003 00000000 00000000 00010008 01000000`

func unhex(text string) []byte {
	b, _ := hex.DecodeString(strings.Join(strings.Fields(text), ""))
	return b
}

func portStatus(config, state uint32) []byte {
	port := pack(uint32(7), uint16(40), [2]byte{}, [8]byte{6}, [16]byte{'e', 't', 'h', 0, 'x'}, config, state)
	return appendMessage(nil, typePortStatus, 0, pack([8]byte{2}, port))
}

func events(t *testing.T, raw []byte) []Event {
	t.Helper()
	m, err := readMessage(bytes.NewReader(raw))
	if err != nil {
		t.Fatal(err)
	}
	events, err := decode(m)
	if err != nil {
		t.Fatal(err)
	}
	return events
}

func TestReadsARealUpdate(t *testing.T) {
	c := events(t, unhex(monitored))[0].(Change)
	if got := fmt.Sprint(c.Remove, c.Priority, c.Match, c.Actions, c.Goto); got != "false 32768 [eth_type=0x0800 ipv4_dst=11.0.0.0/255.0.0.0] [output:3] 1" {
		t.Error(got)
	}
}

func TestAPortIsLiveByItsCarrierWhateverBFDSays(t *testing.T) {
	for bits, live := range map[[2]uint32]bool{{0, 4}: true, {0, 0}: true, {0, 5}: false, {1, 4}: false} {
		if p := events(t, portStatus(bits[0], bits[1]))[0].(PortChange); p.Live != live || p.Chosen != (bits[1] >= 4) || p.Name != "eth" || p.Number != 7 {
			t.Errorf("%v: %+v", bits, p)
		}
	}
}

func TestVersionsOffered(t *testing.T) {
	for hello, want := range map[string]bool{
		"04000008 00000000":                                     false,
		"06000008 00000000":                                     true,
		"06000010 00000000 00010008 00000050":                   false,
		"06000010 00000000 00010008 00000072":                   true,
		"06000010 00000000 00010000 00000020":                   false,
		"06000018 00000000 00090005 00000000 00010008 00000020": true,
	} {
		if m, err := readMessage(bytes.NewReader(unhex(hello))); err != nil || speaksOurs(m) != want {
			t.Errorf("%s: %v", hello, err)
		}
	}
}

func TestASwitchThatHangsUpEndsTheRequest(t *testing.T) {
	near, far := net.Pipe()
	echoed := make(chan message, 1)
	go func() {
		defer far.Close()
		_, _ = readMessage(far)
		_, _ = far.Write(appendMessage(appendMessage(nil, typeHello, 0, nil), typeEchoRequest, 9, []byte("ping")))
		m, _ := readMessage(far)
		echoed <- m
		_, _ = readMessage(far)
	}()
	c, err := Open(near, nil)
	if err != nil {
		t.Fatal(err)
	}
	if m := <-echoed; m.kind != typeEchoReply || m.xid != 9 || string(m.body) != "ping" {
		t.Errorf("the echo: %+v", m)
	}
	if err := c.Sync(); !errors.Is(err, io.EOF) {
		t.Error(err)
	}
}

// FuzzDecode also checks that a flow which was read is written as the same flow.
func FuzzDecode(f *testing.F) {
	f.Add(unhex(monitored))
	f.Add(portStatus(0, 4))
	f.Add(appendMessage(nil, typeRequestForward, 0, appendMessage(nil, typeGroupMod, 1, NoGroup(AllGroups).encode())))
	f.Add(appendMessage(nil, typeFlowRemoved, 0, pack([40]byte{}, Match{Exactly(InPort, uint32(1))}.encode())))
	f.Add(appendMessage(nil, typePacketIn, 0, pack([16]byte{}, Match{Exactly(InPort, uint32(1))}.encode(), [20]byte{})))
	f.Fuzz(func(t *testing.T, raw []byte) {
		m, err := readMessage(bytes.NewReader(raw))
		if err != nil {
			return
		}
		speaksOurs(m)
		events, err := decode(m)
		if err != nil {
			return
		}
		for _, e := range events {
			c, ok := e.(Change)
			if !ok {
				continue
			}
			_ = c.Key()
			for _, field := range c.Match {
				_ = field.String()
			}
			for _, i := range c.Others {
				_ = i.String()
			}
			whole := true
			for _, a := range c.Actions {
				a.Sets(MPLSLabel)
				a.Output()
				_, whole = a.String(), whole && len(a.item)%8 == 0
			}
			again := Flow{Table: c.Table, Priority: c.Priority, Cookie: c.Cookie, HardTimeout: be.Uint16(Change{Flow: c.Flow}.encode(0)[20:])}
			var rest []byte
			again.Match, rest, err = parseMatch(Change{Flow: c.Flow}.encode(0)[40:])
			if err = errors.Join(err, again.parseInstructions(rest)); whole && (err != nil || !reflect.DeepEqual(again, c.Flow)) {
				t.Errorf("%+v became %+v: %v", c.Flow, again, err)
			}
		}
	})
}
