package linux

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
	"unsafe"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

	"github.com/cairn-sdn/cairn/internal/state/foreign"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func (h *heard) unread() (all []string) {
	for key := range h.flows {
		if _, what, found := strings.Cut(key, foreign.Unread.String()+" "); found {
			all = append(all, what)
		}
	}
	slices.Sort(all)
	return all
}

func TestWhatNeedsAMissingCapabilityIsReportedAsUnread(t *testing.T) {
	r := newRouter(t)
	if _, h := r.read(); h.unread() != nil {
		t.Fatalf("root cannot read %v", h.unread())
	}
	r.tcx = countPrograms
	got := make(chan []string)
	go func() {
		defer close(got)
		runtime.LockOSThread() // The thread ends with the goroutine.
		header, sets := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, [2]unix.CapUserData{}
		if err := errors.Join(unix.Setns(r.space, unix.CLONE_NEWNET), unix.Capset(&header, &sets[0])); err == nil {
			r.space = 0
			_, h := r.read()
			got <- h.unread()
		}
	}()
	if unread := <-got; !slices.Contains(unread, "nftables") || !slices.Contains(unread, "IPsec") {
		t.Errorf("with no capability, only %q are unread", unread)
	}
}

type failingFS struct{ error }

func (f failingFS) Open(name string) (fs.File, error) {
	if name == "." {
		return fstest.MapFS{}.Open(name)
	}
	return nil, f.error
}

func TestAnErrorIsNotTakenForNoRules(t *testing.T) {
	for failure, want := range map[error]string{
		unix.EACCES: "iptables tcx", unix.ENOMEM: "iptables tcx", unix.ENOENT: "tcx", unix.ENOSYS: "iptables",
	} {
		r := newRouter(t)
		r.procNet, r.tcx = failingFS{failure}, func(_, _ uint32) (uint32, error) { return 0, failure }
		if _, h := r.read(); strings.Join(h.unread(), " ") != want {
			t.Errorf("after %q, %q are unread", failure, h.unread())
		}
	}
}

func TestADefaultOfIPsecThatBlocksIsReported(t *testing.T) {
	const setDefault = 0x27
	r := newRouter(t)
	if err := r.askBy(unix.NETLINK_XFRM, setDefault, netlink.Acknowledge, []byte{0, 1, 0}, func(netlink.Message) error { return nil }); err != nil {
		t.Skip("skipped:", err)
	}
	if _, h := r.read(); !h.hasTrait(foreign.IPsec.String()) {
		t.Errorf("the flows are %v", h.flows)
	}
}

func TestProxyARPIsReported(t *testing.T) {
	for name, alsoE2 := range map[string]bool{"e1/proxy_arp": false, "all/proxy_arp": true, "e1/proxy_arp_pvlan": false} {
		r := newRouter(t)
		r.sysctl("ipv4/conf/"+name, "1")
		if _, h := r.read(); !h.hasTrait("e1 has proxy ARP") || h.hasTrait("e2 has proxy ARP") != alsoE2 {
			t.Errorf("with %s, the flows are %v", name, h.flows)
		}
	}
}

// attach puts a program that drops every packet on a hook of an interface.
func (r *router) attach(index, hook uint32) error {
	code, licence := []byte{0xb7, 0, 0, 0, 2, 0, 0, 0, 0x95, 0, 0, 0, 0, 0, 0, 0}, []byte{0}
	load := struct {
		kind, count   uint32
		code, licence *byte
	}{unix.BPF_PROG_TYPE_SCHED_CLS, 2, &code[0], &licence[0]}
	program, _, errno := unix.Syscall(unix.SYS_BPF, unix.BPF_PROG_LOAD, uintptr(unsafe.Pointer(&load)), unsafe.Sizeof(load))
	if errno != 0 {
		return errno
	}
	defer unix.Close(int(program))
	return r.Do(func() error {
		at := [3]uint32{index, uint32(program), hook}
		if _, _, errno := unix.Syscall(unix.SYS_BPF, unix.BPF_PROG_ATTACH, uintptr(unsafe.Pointer(&at)), unsafe.Sizeof(at)); errno != 0 {
			return errno
		}
		return nil
	})
}

func TestANewProgramOnTcxIsFoundWithNoSurveyOfRoutes(t *testing.T) {
	r := newRouter(t)
	must.Pass(t, r.ip("link add in index 70 type veth peer name out index 71"))
	f, h := r.read()
	if err := errors.Join(r.attach(70, unix.BPF_TCX_INGRESS), r.attach(71, unix.BPF_TCX_EGRESS)); err != nil {
		t.Skip("skipped:", err)
	}
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan struct{})
	go func() { defer close(ended); f.settle(ctx) }()
	defer func() { stop(); <-ended }()
	must.Await(t, "both programs are reported", func() bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		return h.hasTrait("in "+foreign.Classified.String()) && h.hasTrait("out "+foreign.Shaped.String())
	})
}

func TestASurveyMendsTheNeighbours(t *testing.T) {
	const failed = "e1 no answer from: 10.0.1.2"
	r := newRouter(t)
	must.Pass(t, r.ip("route add 10.9.0.0/16 via 10.0.1.2"))
	f, h := r.read()
	for _, step := range []struct {
		command string
		want    bool
	}{{"add 10.0.1.2 dev e1 nud failed", true}, {"replace 10.0.1.2 dev e1 nud incomplete", true}, {"replace 10.0.1.2 dev e1 lladdr 06:00:00:00:00:09", false}} {
		must.Pass(t, r.ip("neighbour "+step.command))
		if f.survey(); h.hasTrait(failed) != step.want {
			t.Errorf("after %q, the flows are %v", step.command, h.flows)
		}
	}
}

func TestAnInterruptedDumpOfAnyKindIsAnError(t *testing.T) {
	r, many := newRouter(t), new(strings.Builder)
	for i := range 2000 {
		fmt.Fprintf(many, "address add 10.9.%d.%d/32 dev e1\n", i/250, i%250)
	}
	must.Pass(t, r.ip(many.String()))
	dumps := 0
	err := untilWhole(func() error {
		dumps++
		change := fmt.Sprintf("address add 10.8.0.%d/32 dev e2", dumps)
		return r.ask(unix.RTM_GETADDR, netlink.Dump, []byte{unix.AF_INET, 0, 0, 0}, func(netlink.Message) (err error) {
			if change != "" {
				err, change = r.ip(change), ""
			}
			return err
		})
	})
	if !errors.Is(err, errInterrupted) || dumps != maxDumps {
		t.Errorf("%d dumps end with %v", dumps, err)
	}
}

// The kernel answers for AppleTalk as it does for IPv4 when it is built with no policy routing.
func TestAFamilyWithNoRulesLooksInTheLocalAndMainTables(t *testing.T) {
	r := newRouter(t)
	got := must.Get(policiesIn(unix.AF_INET, r.rulesOf(unix.AF_APPLETALK)))
	if usual := must.Get(policiesIn(unix.AF_INET, r.rulesOf(unix.AF_INET))); !slices.Equal(got, usual[:2]) {
		t.Errorf("got %v, and a new namespace has %v", got, usual)
	}
	must.Pass(t, r.ip("rule flush\nrule del priority 0"))
	if got := must.Get(policiesIn(unix.AF_INET, r.rulesOf(unix.AF_INET))); got != nil {
		t.Errorf("with all rules removed, it has %v", got)
	}
}

func TestRunningOutOfFilesIsNotBlamedOnACapability(t *testing.T) {
	var limit unix.Rlimit
	must.Pass(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
	must.Pass(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Max: limit.Max}))
	err := newPorts(kernel{}, nil).listen(1, "e1")
	must.Pass(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &limit))
	if errors.Is(err, unix.EPERM) {
		t.Skip("skipped:", err)
	}
	if text := fmt.Sprint(err); !strings.Contains(text, "LimitNOFILE") || strings.Contains(text, "CAP_") {
		t.Error(text)
	}
}
