package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Exit is the end of a process on a full disk, with the last that it logged.
type Exit struct {
	Who, Text string
	Status    int
}

// Return says what a fault did to a controller's memory.
type Return struct {
	At         moment
	Who, Fault string
	Lost       bool
}

// Remnant is the first read after a crash of all, with only so many back that one must have each saved version.
type Remnant struct {
	Crashed moment
	Back    []string
	Version uint64
	Err     string
}

// fill moves a server's folder to a disk of its own, unless it is there, and leaves that no room.
func (n *nemesis) fill(s *seat) (mend func()) {
	dir := "t/" + s.name
	if s.name[0] == 'm' {
		dir = s.name
	}
	if !s.mounted {
		s.end(syscall.SIGKILL)
		get(0, exec.Command("sh", "-ec", `mv $0 $0.old; mkdir $0; mount -t tmpfs -o size=2g,mode=700 disk $0; cp -a $0.old/. $0; rm -r $0.old`, dir).Run())
		s.mounted = true
		s.start()
		time.Sleep(time.Duration(n.IntN(1000)) * time.Millisecond)
	}
	s.full.Store(true)
	resize := func(bytes uint64) error { return unix.Mount("", dir, "", unix.MS_REMOUNT, fmt.Sprint("size=", bytes)) }
	room := pick[uint64](n.Rand, 0, 0, 64<<10, 1<<20)
	await("a full disk", func() error {
		var disk unix.Statfs_t
		get(0, unix.Statfs(dir, &disk))
		return resize((disk.Blocks-disk.Bfree)*uint64(disk.Bsize) + room)
	})
	stop := supervise(s, func() {})
	return func() {
		stop()
		get(0, resize(2<<30))
		select {
		case <-s.gone:
			s.full.Store(false)
			s.start()
		case <-time.After(time.Second): // It has outlived the fault.
			s.full.Store(false)
		}
	}
}

// image copies a folder of a running server, as a volume snapshot would.
func (s *seat) image(dir string) {
	_ = s.Signal(syscall.SIGSTOP)
	time.Sleep(100 * time.Millisecond)
	get(0, errors.Join(os.RemoveAll(dir+".image"), os.CopyFS(dir+".image", os.DirFS(dir)), s.Signal(syscall.SIGCONT)))
}

func putBack(dir string) { get(0, errors.Join(os.RemoveAll(dir), os.Rename(dir+".image", dir))) }

// archive damages a file of the second mirror's archive, or puts an older copy of it back. The first stays whole, to mend it from.
func (n *nemesis) archive(hold time.Duration) {
	m := mirrors[1]
	dir := m.name + "/archive"
	if n.IntN(4) == 0 {
		m.image(dir)
		time.Sleep(hold)
		m.end(syscall.SIGKILL)
		putBack(dir)
	} else {
		m.end(syscall.SIGKILL)
		files := get(filepath.Glob(dir + "/*"))
		oldest := slices.IndexFunc(files, func(path string) bool { return filepath.Ext(path) == ".view" }) // Nothing can mend that.
		n.spoil(m, slices.Delete(files, oldest, oldest+1))
		time.Sleep(hold / 2)
	}
	m.start()
}

// supervise starts a server again whenever it has ended, as a service manager does.
func supervise(s *seat, prepare func()) (stop func()) {
	done := make(chan bool)
	go func() {
		for {
			select {
			case <-done:
				return
			case <-time.After(400 * time.Millisecond):
			}
			select {
			case <-s.gone:
				prepare()
				s.start()
			default:
				if s.trap != nil && rand.IntN(5) == 0 { // The call may never come.
					s.end(syscall.SIGTERM)
				}
			}
		}
	}()
	return func() { done <- true }
}

// trip starts a controller again and again. Each time one call to its disk fails, or the process is killed there.
func (n *nemesis) trip(s *seat) (mend func()) {
	rng := rand.New(rand.NewPCG(n.Uint64(), 0))
	s.end(syscall.SIGKILL)
	stop := supervise(s, func() {
		call, most := pick(rng, "renameat", "renameat", "linkat", "unlinkat", "fsync", "fdatasync", "pwrite64"), 3
		if s.trap = nil; rng.IntN(2) == 0 { // Only a checkpoint's calls count.
			for _, name := range []string{"snapshot", "snapshot.a", "snapshot.b", "snapshot.tmp", "snapshot.old.tmp"} {
				s.trap, most = append(s.trap, "-P", s.data()+"/"+name, "-P", *out+"/"+s.data()+"/"+name), 1
			}
		} else if call == "fdatasync" || call == "pwrite64" {
			most = 30
		}
		s.trap = append(s.trap, "-e", "trace="+call, "-e", fmt.Sprintf("inject=%s:%s:when=%d", call, pick(rng, "error=EIO", "signal=KILL"), 1+rng.IntN(most)))
	})
	return func() {
		stop()
		s.end(syscall.SIGKILL)
		s.trap = nil
		s.start()
	}
}

// spoil damages one of the files of a stopped server.
func (n *nemesis) spoil(s *seat, files []string) {
	path := pick(n.Rand, files...)
	b, how := file(path), pick(n.Rand, "deleted", "emptied", "halved", "flipped", "zeroed")
	logf("   %s is %s", path, how)
	s.spoiled = append(s.spoiled, path)
	at := n.IntN(max(1, len(strings.TrimRight(string(b), "\x00"))))
	switch {
	case how == "deleted" || len(b) == 0:
		get(0, os.Remove(path))
		return
	case how == "emptied":
		b = nil
	case how == "halved":
		b = b[:len(b)/2]
	case how == "flipped":
		b[at] ^= 1 << n.IntN(8)
	default:
		clear(b[at&^4095 : min(len(b), at&^4095+4096)])
	}
	get(0, os.WriteFile(path, b, 0o600))
}

// watchMemory returns a function that records whether a controller has logged the loss of its memory since.
func watchMemory(s *seat, fault string) (record func()) {
	from := len(file(s.name + ".log"))
	return func() {
		text := string(file(s.name + ".log")[from:])
		add(&rec.Returns, Return{now(), s.name, fault, strings.Contains(text, "rejoin")})
	}
}

// remnant crashes all controllers at once, and reads from the fewest that must have all that was saved.
func (n *nemesis) remnant(victims []*seat, hold time.Duration) {
	back, rest := victims[len(victims)-spare()-1:], victims[:len(victims)-spare()-1]
	heal := cut(func(a, b netip.Addr) bool { return among(back[1:], a) || among(back[1:], b) }) // So all rests on one disk.
	time.Sleep(time.Second + hold/4)
	for _, s := range slices.Backward(victims) {
		if s.doomed.Store(true); *lab {
			s.order("crash", "")
		}
		_ = s.Signal(syscall.SIGKILL)
	}
	for _, s := range victims {
		s.end(syscall.SIGKILL)
	}
	heal()
	r := Remnant{Crashed: now(), Back: names(back)}
	for _, s := range back {
		s.start()
	}
	time.Sleep(5 * time.Second)
	stranger := connect(fmt.Sprint("stranger", serial.Add(1)), 0, 98, nil)
	defer stranger.Close()
	q := stranger.ask(context.Background(), n.Rand, &Read{Kind: "network"})
	r.Version, r.Err = q.Version, q.Err
	add(&rec.Remnants, r)
	add(&rec.Outages, Span{r.Crashed, now()})
	for _, s := range rest {
		s.start()
	}
}

// inspect wants no damage named but that of the files which were spoiled. Kept blocks stay damaged until someone deletes them.
func (s *seat) inspect() {
	text, err := ctl("inspect t/%s", s.name)
	_, causes, _ := strings.Cut(text, "cairnctl: ")
	if err != nil && slices.ContainsFunc(strings.Split(strings.TrimSpace(causes), "\n"), func(line string) bool {
		path, _, _ := strings.Cut(line, " ")
		return !slices.Contains(s.spoiled, path)
	}) {
		add(&rec.Alarms, err.Error())
	}
}

func privateMounts() error {
	if get(os.Readlink("/proc/self/ns/mnt")) == get(os.Readlink(fmt.Sprintf("/proc/%d/ns/mnt", os.Getppid()))) {
		return errors.New("run this under unshare -n -m")
	}
	return nil
}

func (v *verdict) disks() {
	for _, e := range v.Exits {
		v.expect("P39 P154 a full disk ends a server with 1, the file and the cause", e.Status == 1 && strings.Contains(e.Text, "no space left") && strings.Contains(e.Text, e.Who+"/"), "%+v", e)
	}
	for _, r := range v.Returns {
		if slices.Contains([]string{"wipe", "restore", "rollback"}, r.Fault) {
			v.expect("P37 P42 an empty, restored or old folder costs the memory", r.Lost, "%+v", r)
		} else if slices.Contains([]string{"kill", "stop", "vanish", "full", "trip", "pause"}, r.Fault) {
			v.expect("P36 P39 a crash, or a full or failing disk, costs no memory", !r.Lost, "%+v", r)
		}
	}
	for _, r := range v.Remnants {
		due := v.confirmed.by(r.Crashed + time.Second)
		v.expect("P35 P51 after a crash of all, any three give all that was saved", r.Err == "" && r.Version >= due, "%+v lacks version %d", r, due)
	}
}
