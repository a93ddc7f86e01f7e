package transport

import (
	"crypto/tls"
	"fmt"
)

// Programs work only with those that speak their own protocol. Each states it as the serial number of its certificate, and over HTTP in a header.
const (
	// Protocol is the version of what switches and readers say to controllers and mirrors.
	Protocol = 2
	// PeerProtocol is the version of what controllers say to each other. It can rise while switches and readers stay as they are.
	PeerProtocol = 3
)

// ProtocolHeader gives Protocol in every HTTP response, and in the requests of programs that check proofs.
const ProtocolHeader = "Cairn-Protocol"

// ProtocolError says that the other end speaks another protocol. That is no offence.
type ProtocolError struct{ Theirs, Ours int64 }

func (e ProtocolError) Error() string {
	return fmt.Sprintf("it speaks protocol %d, and this program speaks protocol %d; upgrade the older of the two", e.Theirs, e.Ours)
}

// CheckProtocol returns a ProtocolError unless the certificate of a connection's other end states Protocol.
func CheckProtocol(state tls.ConnectionState) error { return checkProtocol(state, Protocol) }

func checkProtocol(state tls.ConnectionState, ours int64) error {
	if len(state.PeerCertificates) == 0 {
		return errNoCertificate
	}
	if theirs := state.PeerCertificates[0].SerialNumber.Int64(); theirs != ours {
		return ProtocolError{theirs, ours}
	}
	return nil
}
