package transport

import (
	"net/netip"
	"time"
)

// Datagram is some bytes, and where they go.
type Datagram struct {
	To    netip.AddrPort
	Bytes []byte
}

// PolledUDP is a socket that no goroutine waits for. None of its calls waits either.
type PolledUDP interface {
	// Descriptor is readable when there are datagrams.
	Descriptor() int
	// Receive lends some of them to take. It returns when to call it again even if no more come, or the zero time.
	// One goroutine at a time may call it.
	Receive(now time.Time, take func(datagram []byte, from Ends)) time.Time
	// SendAll reports no error, since any datagram may be lost. One goroutine at a time may call it.
	SendAll([]Datagram)
	Close() error
}
