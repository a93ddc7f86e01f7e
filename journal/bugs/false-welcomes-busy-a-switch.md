# false-welcomes-busy-a-switch

It came with the [hello](../hello.md), was found by reading, and was never released.

**How it would show.** A lying controller never answers a hello truly, and sends false welcomes. The switch checks the signature of each, on the goroutine that also reads its honest homes' receipts, and before any limit on that controller's messages.

**Fix.** Each hello that is sent pays for four checks. Somebody who sees the hellos can use those up, as they could reset a TLS handshake.

**Test.** `TestAHelloHasOnlyAFewWelcomesChecked` in internal/net/datagram.
