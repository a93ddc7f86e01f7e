//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/lab/drill/clock"
	"github.com/cairn-sdn/cairn/lab/drill/wan"
)

const (
	controllers = 7
	// namespaces is where ip keeps the names of network namespaces.
	namespaces = "/run/netns"
	diskSize   = "4G"
	// ext4Shutdown, with noLogFlush, stops a file system and writes neither its data nor its journal.
	ext4Shutdown, noLogFlush = 0x8004587d, 2
)

// host is a network namespace, with a disk if it holds a controller.
type host struct {
	name, site string
	controller bool
	subnet     string
	// parts are the lab's processes on it, while it has power.
	parts []*exec.Cmd
}

func newHosts() []*host {
	var hosts []*host
	for _, c := range bootstrap.Local(controllers) {
		hosts = append(hosts, &host{name: c.Name, site: c.Site, controller: true})
	}
	for _, site := range wan.Sites {
		hosts = append(hosts, &host{name: "switches-" + site, site: site})
	}
	for i, h := range hosts {
		h.subnet = fmt.Sprintf("10.77.%d.", i+1)
	}
	return hosts
}

func (h *host) address() string { return h.subnet + "1" }
func (h *host) gateway() string { return h.subnet + "254" }

// each does something to several hosts at once.
func each(hosts []*host, do func(*host) error) error {
	var group errgroup.Group
	for _, h := range hosts {
		group.Go(func() error { return do(h) })
	}
	return group.Wait()
}

// ip runs commands of ip in the router.
func ip(lines ...string) error {
	_, err := command(strings.Join(lines, "\n"), "ip", "-batch", "-")
	return err
}

// makeRouter has this namespace forward packets, and drop in silence those for a host with no power.
func makeRouter() error {
	if err := os.MkdirAll(namespaces, 0o755); err != nil {
		return err
	}
	return errors.Join(
		unix.Mount("tmpfs", namespaces, "tmpfs", 0, ""),
		os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0),
		ip("link set lo up", "route add blackhole default"))
}

func (d *drill) image(h *host) string { return d.path(h.name + ".ext4") }

// makeDisk turns a controller's folder into the image of a file system.
func (d *drill) makeDisk(h *host) error {
	_, err := command("", "mkfs.ext4", "-q", "-E", "lazy_itable_init=0", "-d", d.path("run", h.name), d.image(h), diskSize)
	return err
}

// powerOn gives a host a new network stack, mounts its disk and starts its parts.
func (d *drill) powerOn(h *host) error {
	err := ip(
		"netns add "+h.name,
		fmt.Sprintf("link add %s type veth peer name eth0 netns %[1]s", h.name),
		fmt.Sprintf("address add %s/24 dev %s", h.gateway(), h.name),
		"link set "+h.name+" up")
	if err != nil {
		return err
	}
	setup := fmt.Sprintf("link set lo up\naddress add %s/24 dev eth0\nlink set eth0 up\nroute add default via %s", h.address(), h.gateway())
	if _, err := command(setup, "nsenter", "--net="+namespaces+"/"+h.name, "ip", "-batch", "-"); err != nil {
		return err
	}
	if !h.controller {
		return errors.Join(d.startPart(h, "switches", h.site), d.startPart(h, "readers", h.site))
	}
	if _, err := command("", "mount", "-o", "loop", d.image(h), d.path("run", h.name)); err != nil {
		return err
	}
	return d.startPart(h, "controller", h.name)
}

// powerOff cuts a controller's power at a moment. Its processes stand still before its disk fails, so
// that they see no error, and its link goes before they die, so that no peer sees a connection close.
func (d *drill) powerOff(h *host, at time.Time) error {
	list, err := command("", "ip", "netns", "pids", h.name)
	if err != nil {
		return err
	}
	signal := func(s unix.Signal) {
		for field := range strings.FieldsSeq(list) {
			if pid, err := strconv.Atoi(field); err == nil {
				_ = unix.Kill(pid, s) // a controller dies with its part, maybe first
			}
		}
	}
	disk := d.path("run", h.name)
	fd, err := unix.Open(disk, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	time.Sleep(time.Until(at))
	signal(unix.SIGSTOP)
	err = errors.Join(unix.IoctlSetPointerInt(fd, ext4Shutdown, noLogFlush), unix.Close(fd), ip("link delete "+h.name, "netns delete "+h.name))
	if err != nil {
		return err
	}
	signal(unix.SIGKILL)
	_, h.parts = h.parts[0].Wait(), nil
	// The disk is busy until the kernel has closed the controller's files.
	dying, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	clock.Poll(dying, 5*time.Millisecond, func() bool {
		err = unix.Unmount(disk, 0)
		return !errors.Is(err, unix.EBUSY)
	})
	return err
}
