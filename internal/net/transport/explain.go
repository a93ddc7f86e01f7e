package transport

import "strings"

// Explain returns an error's text, with the cause of a refused key. Package tls has no type for the alert that says so.
func Explain(err error) string {
	return strings.Replace(err.Error(), keyAlert, keyAlert+" (the caller's key is not in this server's plan)", 1)
}

// keyAlert has no type of its own in crypto/tls.
const keyAlert = "remote error: tls: bad certificate"

// KeyRefused reports whether a server ended the handshake over the caller's key.
func KeyRefused(err error) bool { return strings.Contains(err.Error(), keyAlert) }
