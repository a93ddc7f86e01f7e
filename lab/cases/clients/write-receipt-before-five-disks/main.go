// Adds 200 services a second until it is killed, and prints the name, version and time of each receipt.
// With "delay" it is instead a proxy before each controller's peer address, which delays all bytes by 10 ms.
package main

import (
	"context"
	"fmt"
	"log"
	"net"
	"os"
	"time"

	"github.com/cairn-sdn/cairn/client"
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
	if os.Args[1] == "delay" {
		for i := range 7 {
			go delay(i)
		}
		select {}
	}
	c, err := client.Open(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	key, _ := os.ReadFile(os.Args[2])
	app, err := c.Application(string(key))
	if err != nil {
		log.Fatal(err)
	}
	for i := 0; ; i++ {
		name := fmt.Sprintf("r%s-%d", os.Args[3], i)
		wait := app.Begin(context.Background(), &client.Operation{Put: &client.ServiceSpec{
			Name: name, Prefix: fmt.Sprintf("10.%s.%d.%d/32", os.Args[3], i/256, i%256),
			From: &client.ServiceEnd{Switch: "a"}, To: &client.ServiceEnd{Switch: "c"},
		}})
		go func() {
			if saved, err := wait(); err == nil {
				fmt.Println(name, saved.Version, time.Now().UnixMilli())
			}
		}()
		time.Sleep(5 * time.Millisecond)
	}
}
