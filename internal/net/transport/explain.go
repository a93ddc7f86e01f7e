package transport

import "strings"

// Explain returns an error's text, with the cause of a refused key. Package tls has no type for the alert that says so.
func Explain(err error) string {
	const alert = "remote error: tls: bad certificate"
	return strings.Replace(err.Error(), alert, alert+" (the caller's key is not in this server's plan)", 1)
}
