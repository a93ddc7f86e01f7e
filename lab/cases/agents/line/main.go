// Line is a switch's management line. It joins two new TUN devices, and treats their packets as a file says.
//
//	line NEAR FAR FILE
//
// The file has words such as delay=20 (ms each way), jitter=5 (ms), loss=0.1, dup=0.1, kbit=2000 (each way),
// queue=200 (ms), and is read again as it changes. FILE.bytes has the bytes that have passed towards FAR and towards NEAR.
package main

import (
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

var settings atomic.Pointer[map[string]float64]

func tun(name string) *os.File {
	fd, err := syscall.Open("/dev/net/tun", syscall.O_RDWR|syscall.O_NONBLOCK, 0)
	if err != nil {
		log.Fatal(err)
	}
	var request struct {
		name  [16]byte
		flags uint16
		_     [22]byte
	}
	copy(request.name[:], name)
	request.flags = syscall.IFF_TUN | syscall.IFF_NO_PI
	if _, _, errno := syscall.Syscall(syscall.SYS_IOCTL, uintptr(fd), syscall.TUNSETIFF, uintptr(unsafe.Pointer(&request))); errno != 0 {
		log.Fatal(errno)
	}
	return os.NewFile(uintptr(fd), name)
}

type packet struct {
	data []byte
	due  time.Time
}

func carry(from, to *os.File, count *atomic.Int64) {
	inOrder := make(chan packet, 1<<16)
	go func() {
		for p := range inOrder {
			time.Sleep(time.Until(p.due))
			_, _ = to.Write(p.data)
		}
	}()
	ms := func(x float64) time.Duration { return time.Duration(x * float64(time.Millisecond)) }
	var free time.Time
	for buffer := make([]byte, 1<<16); ; {
		n, err := from.Read(buffer)
		s, now := *settings.Load(), time.Now()
		if err != nil || rand.Float64() < s["loss"] {
			continue
		}
		if free.Before(now) {
			free = now
		}
		if s["kbit"] > 0 {
			if free.Sub(now) > ms(s["queue"]) {
				continue
			}
			free = free.Add(ms(float64(8*n) / s["kbit"]))
		}
		count.Add(int64(n))
		p := packet{slices.Clone(buffer[:n]), free.Add(ms(s["delay"]))}
		late := func(by float64) {
			time.AfterFunc(time.Until(p.due)+ms(rand.Float64()*by), func() { _, _ = to.Write(p.data) })
		}
		if s["jitter"] > 0 {
			late(s["jitter"])
		} else {
			inOrder <- p
		}
		if rand.Float64() < s["dup"] {
			late(max(s["duplate"], s["jitter"]))
		}
	}
}

func main() {
	var out, in atomic.Int64
	settings.Store(&map[string]float64{})
	near, far := tun(os.Args[1]), tun(os.Args[2])
	go carry(far, near, &in)
	go carry(near, far, &out)
	for range time.Tick(25 * time.Millisecond) {
		text, _ := os.ReadFile(os.Args[3])
		s := map[string]float64{"queue": 200}
		for _, word := range strings.Fields(string(text)) {
			key, value, _ := strings.Cut(word, "=")
			s[key], _ = strconv.ParseFloat(value, 64)
		}
		settings.Store(&s)
		_ = os.WriteFile(os.Args[3]+".bytes", fmt.Appendf(nil, "%d %d\n", out.Load(), in.Load()), 0o644)
	}
}
