// Package catchup brings a lagging controller or mirror to a certified version
// without trusting any peer. It reads no clock and leaves no goroutine running: slow work
// is returned as functions that touch neither the Server nor the Follower.
//
// A [Follower] is given a target that a certificate vouches for, so no peer can
// overclaim its height. It gets there in one of two ways.
//
//   - Runs. If it is not far behind it asks the quickest peer for the blocks after
//     its own. A run must end in a commit certificate, and replay to its root. It
//     comes in parts if one certificate made more blocks final than a reply holds.
//   - Pieces. Otherwise it fetches, from all peers at once, the parts of the
//     target's view that differ from its own. Each is checked against the root
//     before it is kept. Runs then cover what was committed meanwhile.
//
// A peer that sends anything wrong is reported, and not asked again for a while.
// Slowness needs no verdict: a request stays open, and is also put to a peer that
// has nothing to do. So a peer that trickles delays the end by one short wait,
// and a slow network is not mistaken for a liar. Peers' word that something is
// gone is acted on only when no more than f others are left to ask.
//
// A peer at another site is asked for no more at a time than its link carries without a queue: see window.go.
//
// A [Stock] fetches either while the data folder is still being read.
//
// A [Server] keeps recent blocks and views, pins a view while a peer fetches it,
// and gives each peer a bounded share of its time.
package catchup
