// Package reporter is a switch's side of the protocol, as a pure state machine. Its driver passes in
// what the switch and the homes say, calls Flush, and carries out the effects.
//
// # Stream
//
// The machine learns its number and last boot from a home's proof, and claims the next boot: it signs a
// report with a random nonce, and one with the links on which it has shaken hands meanwhile. It signs no
// more until a receipt shows both. Then each change is signed as soon as the window has room and there
// is credit. Until then changes wait, the newer replacing
// the older, and ports go before flows. A receipt must show the running hash of what was signed.
//
// # Delivery
//
// There are no sessions: each message says all that its answer depends on, and any may be lost, repeated or overtaken. A
// report goes at once to f+1 controllers, which are usually the switch's homes. The first is its carrier, and the others stand by.
// One timer runs while the switch waits, for a receipt or for credit. When it runs out, all that waits is sent again with
// the next controller as the carrier. The type courier holds these rules, and thrift.go those of a large network. Only proofs move the rest of the machine.
//
// # Relaying
//
// A switch that no home serves polls a controller through its neighbours, and one that is served carries theirs: see
// package relay. What comes back is checked as a home's messages are.
//
// # Overload
//
// While a receipt is late, or the carrier gives no credit, changes wait unsigned. Only a link-down
// is signed, with what can go along, and a heartbeat. A report that is already full of flows waits only for credit.
//
// # Links
//
// An end whose port starts to work, or is given a cost, raises the port's counter and sends a signed
// offer. The other end raises its own, and answers with the statement and its countersignature. The
// first end reports it. When offers cross, the one with the later cost stands, and then the one from
// the lower switch. So there is one handshake at a time, and both ends' counters order the
// statements alike. The reporter's receipt proves the port's record, and it tells the other end. That end
// asks a home only if a tag needs proof, or no word comes. An end that does not find the statement there starts again.
//
// With no cost at either end the statement has none, and the view gives the link the plan's.
//
// # Bonds and gates
//
// A handshake makes a bond, which ends when light or keep-alives fail. A restart at either end puts it in doubt,
// and it then needs signed greetings until the next handshake. A port with no bond takes back its "up".
//
// The switch tells its homes what it holds of its links and neighbours, and they prove any difference. From that and from the greetings
// the machine tells a driver that fences which ports may bring services' packets, and with which tokens: see [Gate].
//
// # Surveys
//
// After a boot, after the queue of flow changes overflows, and every few minutes, the machine reads
// its certified ports and flows, and reports what differs. It goes through a flow table a part at a time, so no
// Flush holds up the keep-alives.
package reporter
