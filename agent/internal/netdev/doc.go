// Package netdev reads what Linux says of a network interface.
package netdev
