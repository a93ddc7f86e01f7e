// Package front lets a peer speak Cairn's switch protocol on streams, so that one load generator drives every
// system. It does less than Cairn's gateway: it has no limits, no queries and no refusals, and any
// connection may carry any switch's reports.
package front

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Listen passes each TLS connection to serve, on a goroutine of its own, until ctx ends.
func Listen(ctx context.Context, id *transport.Identity, address string, serve func(net.Conn) error) error {
	l, err := transport.TCP{}.Listen(address)
	if err != nil {
		return err
	}
	config := id.Server(func(transport.Key) error { return nil })
	go transport.Accept(ctx, l, func(raw net.Conn) {
		go func() {
			defer raw.Close()
			slog.Debug("a connection ended", "cause", serve(tls.Server(raw, config)))
		}()
	})
	return nil
}

// Reports returns a server for Listen that passes each report to take, with the way back.
func Reports(take func(*evidence.Entry, *Pipe)) func(net.Conn) error {
	return func(conn net.Conn) error {
		back := NewPipe(conn)
		for {
			frame, err := transport.ReadFrame(conn, receipt.MaxSwitchMessage)
			if err != nil {
				return err
			}
			var m pb.SwitchMessage
			if err := m.UnmarshalVTUnsafe(frame); err != nil {
				return err
			}
			for _, raw := range m.Reports {
				e, err := ParseReport(raw)
				if err != nil {
					return err
				}
				take(e, back)
			}
		}
	}
}

// ParseReport decodes an entry that must be a report.
func ParseReport(raw []byte) (*evidence.Entry, error) {
	e, err := evidence.Parse(raw)
	if err == nil && e.Report == nil {
		return nil, errors.New("the entry is not a report")
	}
	return e, err
}

// Answer sends a record to a switch.
func (p *Pipe) Answer(r *pb.SwitchRecord) {
	p.Send(&pb.HomeMessage{Records: []*pb.SwitchRecord{r}})
}
