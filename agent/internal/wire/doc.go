// Package wire is what a driver knows of a link to another switch: who is at its far end, how large a frame it carries,
// its tokens, and whether it is live. It does no I/O.
package wire
