package receipt

import (
	"bytes"
	"time"
)

// Errand is why a switch calls. It goes in the clear, as the TLS client hello's application protocol, so
// that a home can put its handshakes in order. It is unproved, and all that it can win is an earlier turn.
type Errand uint8

// The errands, most pressing first.
const (
	// Homeless switches have booted, have changes to report, and have no connection.
	Homeless Errand = iota
	// Booting switches have none either, and will report their whole state. A caller that names no errand counts as one.
	Booting
	// Backup calls are the others of a switch of those two kinds, and all those of one whose homes save nothing.
	Backup
	// Idle switches are homeless ones that have nothing to report yet.
	Idle
	// Spare connections are the second and later of a switch that does not wait for them.
	Spare
	// Errands is their number.
	Errands
)

// SwitchProtocol is the application protocol that a home chooses. A switch offers it after its errand.
const SwitchProtocol = "cairn-switch"

var protocols = [Errands]string{"cairn-homeless", "cairn-booting", "cairn-backup", "cairn-idle", "cairn-spare"}

// Protocol returns the errand's name in a client hello.
func (e Errand) Protocol() string { return protocols[e] }

// Wait returns how long a home may keep a caller waiting for its handshake. Each call costs both ends a little,
// so one that is not pressing is seldom made again.
func (e Errand) Wait() time.Duration {
	if e == Homeless {
		return 10 * time.Second
	}
	return time.Minute
}

// ErrandIn finds the errand in a connection's first bytes.
func ErrandIn(hello []byte) Errand {
	for e, name := range protocols {
		if bytes.Contains(hello, []byte(name)) {
			return Errand(e)
		}
	}
	return Booting
}
