// Package proxy puts the sites' delays between nodes that take no dial function. It runs on the
// load generators' cores, so it costs the nodes nothing.
package proxy

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"strings"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/lab/bench/peers/stage"
)

// Run forwards from each Stage.Via address to its node's API address, until ctx ends. etcd gives
// a member one address for all callers. That is Via(m, m), where the caller's request names it.
func Run(ctx context.Context, s stage.Stage) error {
	lineage, err := s.Lineage()
	if err != nil {
		return err
	}
	roster := lineage.Roster()
	for _, from := range roster.Members {
		for _, to := range roster.Members {
			l, err := transport.TCP{}.Listen(s.Via(from.ID, to.ID))
			if err != nil {
				return err
			}
			go transport.Accept(ctx, l, func(conn net.Conn) {
				go func() {
					site, head := from.Site, new(bytes.Buffer)
					if from.ID == to.ID {
						site = callerSite(s, roster, io.TeeReader(conn, head))
					}
					forward(ctx, conn, head, s.Sites(roster).Dialer(site), to.APIAddress)
				}()
			})
		}
	}
	<-ctx.Done()
	return nil
}

// callerSite is empty for a request that carries no Raft messages, such as a health probe.
func callerSite(s stage.Stage, roster *cert.Roster, conn io.Reader) string {
	request, err := http.ReadRequest(bufio.NewReader(conn))
	if err != nil {
		return ""
	}
	for _, m := range roster.Members {
		if strings.HasSuffix(request.Header.Get("X-PeerURLs"), s.Via(m.ID, m.ID)) {
			return m.Site
		}
	}
	return ""
}

func forward(ctx context.Context, near net.Conn, head io.Reader, dial transport.DialFunc, address string) {
	defer near.Close()
	far, err := dial(ctx, address)
	if err != nil {
		return
	}
	go func() {
		defer far.Close()
		_, _ = io.Copy(far, io.MultiReader(head, near))
	}()
	_, _ = io.Copy(near, far)
}
