package keys

// The purposes of a reader's key, besides TLS handshakes.
const (
	Claim Purpose[Reader] = "cairn/1 archive's claim"
	Token Purpose[Reader] = "cairn/1 mirror token"
)
