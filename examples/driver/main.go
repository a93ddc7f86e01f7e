// Command driver shows how to connect a new kind of switch to Cairn. Its switch is a toy: each port
// is a UDP socket, and its flow table changes by lines typed on standard input. It carries services too: the
// last line below gives it a packet, as if from a customer on the port eth9.
//
//	driver -key s1.key -trust trust -port 1=127.0.0.1:9001,127.0.0.1:9002
//	add 10.0.0.0/8 1
//	delete 10.0.0.0/8
//	send eth9 10.2.0.2 hello
package main

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"os/signal"

	"github.com/google/renameio/v2"

	"github.com/cairn-sdn/cairn/agent"
)

func main() {
	toy := newToy()
	keyPath := flag.String("key", "", "the switch's key `file`")
	trustPath := flag.String("trust", "", "the cluster's trust `file`")
	flag.Func("port", "a port, as `NAME=LOCAL,REMOTE`; may be repeated", toy.addPort)
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := run(ctx, toy, *keyPath, *trustPath, os.Stdin)
	if stop(); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, toy *toy, keyPath, trustPath string, commands io.Reader) error {
	keyText, err := os.ReadFile(keyPath)
	if err != nil {
		return fmt.Errorf("-key: %w", err)
	}
	key, err := agent.ParseKey(string(keyText))
	if err != nil {
		return fmt.Errorf("-key: %w", err)
	}
	trustBytes, err := os.ReadFile(trustPath)
	if err != nil {
		return fmt.Errorf("-trust: %w", err)
	}
	trust, err := agent.ParseTrust(trustBytes)
	if err != nil {
		return fmt.Errorf("-trust: %w", err)
	}

	a, err := agent.New(agent.Config{
		Key: key, Trust: trust, Driver: toy, Installer: toy, Observer: logger{},
		SaveTrust: func(t *agent.Trust) error { return renameio.WriteFile(trustPath, t.Bytes(), 0o644) },
		// A UDP socket always has light, so only keep-alives can tell that the link works.
	})
	if err != nil {
		return err
	}
	toy.agent = a
	for _, f := range conditions() {
		_ = a.SetFlow(f, 0) // It is well formed, and so comes no later than the links.
	}
	defer toy.listen()()
	go func() {
		lines := bufio.NewScanner(commands)
		for number := agent.Tag(1); lines.Scan(); number++ {
			if err := toy.obey(lines.Text(), number); err != nil {
				log.Printf("line %d: %v", number, err)
			}
		}
	}()
	return a.Run(ctx)
}

// logger prints when each line is saved, and any trouble.
type logger struct{ agent.NopObserver }

func (logger) Certified(line agent.Tag, version uint64) {
	log.Printf("line %d is saved in version %d", line, version)
}

func (logger) Problem(_ agent.Controller, err error) { log.Print(err) }
