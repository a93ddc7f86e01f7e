// A stand-in for one stopped controller's API address, as a plain caller sees it. It gives every call the same wrong answer.
package main

import (
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/setup/config"
)

func main() {
	body := flag.String("body", "{}", "the answer")
	slow := flag.Bool("slow", false, "send a space every 2 s in its place, for ever")
	flag.Parse()
	conf, err := config.LoadController("t/c7/cairn.toml")
	if err != nil {
		log.Fatal(err)
	}
	server := &http.Server{Addr: conf.Lineage.Roster().Named("c7").APIAddress, ErrorLog: log.New(io.Discard, "", 0)}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Println("called", r.URL.Path)
		if r.Header.Get("Content-Type") != "application/json" {
			http.NotFound(w, r)
			return
		}
		for ; *slow && r.Context().Err() == nil; time.Sleep(2 * time.Second) {
			_, _ = io.WriteString(w, " ")
			w.(http.Flusher).Flush()
		}
		_, _ = io.WriteString(w, *body)
	})
	server.TLSConfig = transport.NewIdentity(conf.Key).Server(func(transport.Key) error { return nil })
	fmt.Println("serving")
	log.Fatal(server.ListenAndServeTLS("", ""))
}
