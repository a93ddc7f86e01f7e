package transport

import "net"

// SendAtOnce has TCP send whatever a connection's window allows, and keep that window. It is for traffic that is light
// but for bursts, and none of which can wait.
//
// That takes Reno, which Linux lets every program choose. BBR, the default on many hosts, paces a burst by the rate that it has
// seen, and every ten seconds may hold a connection to four packets for 200 ms. See journal/tcp-between-sites.md.
func SendAtOnce(conn net.Conn) { WithSocket(conn, useReno) }
