package transport

import (
	"crypto/tls"
	"errors"
	"fmt"
	"strings"
)

// Protocol is the version of all that Cairn's programs say to each other. They work only with their own.
// Each states it as the serial number of its certificate, and over HTTP in a header.
const Protocol = 2

// ProtocolHeader gives Protocol in every HTTP response, and in the requests of programs that check proofs.
const ProtocolHeader = "Cairn-Protocol"

// FirstProtocol is that of the releases which stated none. Their certificates have the serial number 1.
const FirstProtocol = 1

// ProtocolError says that the other end speaks another protocol. That is no offence.
type ProtocolError struct{ Theirs int64 }

func (e ProtocolError) Error() string {
	return fmt.Sprintf("it speaks protocol %d, and this program speaks protocol %d; upgrade the older of the two", e.Theirs, Protocol)
}

// CheckProtocol returns a ProtocolError unless the certificate of a connection's other end states Protocol.
func CheckProtocol(state tls.ConnectionState) error {
	if len(state.PeerCertificates) == 0 {
		return errNoCertificate
	}
	if theirs := state.PeerCertificates[0].SerialNumber.Int64(); theirs != Protocol {
		return ProtocolError{theirs}
	}
	return nil
}

// Mismatch returns the ProtocolError that made a handshake fail, if one did. Programs of FirstProtocol name their
// connections otherwise, so a handshake with one ends before the certificates. Package tls tells that only in words.
func Mismatch(err error) (ProtocolError, bool) {
	if err != nil && strings.Contains(err.Error(), "application protocol") {
		return ProtocolError{FirstProtocol}, true
	}
	return errors.AsType[ProtocolError](err)
}
