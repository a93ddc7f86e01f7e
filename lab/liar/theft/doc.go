// Package theft holds only tests. They take two controllers' keys and two switches' keys, and try from
// outside, over the real protocols, to get a false link or a route round a firewall accepted. They use
// none of the lab's liars.
package theft
