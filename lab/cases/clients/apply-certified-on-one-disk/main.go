// A proxy before each controller's peer address, which delays all bytes by 10 ms.
package main

import (
	"fmt"
	"log"
	"net"
	"time"
)

func pump(from, to net.Conn) {
	type chunk struct {
		data []byte
		due  time.Time
	}
	line := make(chan chunk, 4096)
	go func() {
		defer to.Close()
		for c := range line {
			time.Sleep(time.Until(c.due))
			_, _ = to.Write(c.data)
		}
	}()
	defer close(line)
	for buffer := make([]byte, 64<<10); ; {
		n, err := from.Read(buffer)
		if line <- (chunk{append([]byte(nil), buffer[:n]...), time.Now().Add(10 * time.Millisecond)}); err != nil {
			return
		}
	}
}

func delay(i int) {
	l, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:74%d0", i))
	for err == nil {
		var in net.Conn
		if in, err = l.Accept(); err != nil {
			break
		}
		if out, err := net.Dial("tcp", fmt.Sprintf("127.0.0.1:84%d0", i)); err != nil {
			in.Close()
		} else {
			go pump(in, out)
			go pump(out, in)
		}
	}
	log.Fatal(err)
}

func main() {
	for i := range 7 {
		go delay(i)
	}
	select {}
}
