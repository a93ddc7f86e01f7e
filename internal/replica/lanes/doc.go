// Package lanes spreads batches of entries and puts them in order, for one term. The leader carries
// no data: its duty is of constant size, so one clock can time it whatever the load. The package is
// a pure state machine, and does not know what entries mean. Agreement on the blocks that come of
// this order is the business of package consensus, and does not depend on anything here.
//
// # Rules
//
// The numbers are for seven controllers: five is a quorum, and three is one more than a quorum can do without, which is at least f+1.
//
//  1. Lanes. Each controller sends its own batches to everyone. They form a chain, its lane, which may
//     reach a window past the lane's final position, and further by what it has earned (earn.go). A lying or restarted
//     owner may fork its lane. That is no offence: the cuts choose one branch, and an owner whose branch loses starts again from there.
//     A short batch goes at once only to the leader, and to the others with its owner's next ack, within an interval.
//  2. Acks. A controller acks a batch that it holds, within the window. It also acks any id that three
//     have acked, so five acks anywhere become five everywhere within two hops. A batch with five acks is
//     due, and at least one honest controller holds it.
//  3. Cuts. The leader signs cuts, each naming the next due batches, up to one block's length. After a
//     heartbeat without any, it signs an empty one, unless the last still waits for a quorum to return. A short cut may
//     also name batches that are not due yet, if the leader encloses them, which saves a hop.
//  4. Admission. A voter admits the next cut once its batches are due or enclosed, its time is acceptable and a token
//     pays for it. It then forwards the cut to everyone, which is its ack. Three acks, or a certificate, admit a cut and its
//     ancestors regardless, so local tests cannot split the voters. Five acks confirm it: every honest
//     voter can then make the block without the leader.
//  5. The clock. The leader owes a confirmed cut from when a batch falls due, or two heartbeats after the last
//     one. [Term.Owed] says since when. If all others have acked a batch, its cut must arrive sooner: see [Term.Ignored].
//
// Every lane starts empty in a new term, and each owner puts back the batches that are not final. So
// nothing here is stored, and whatever was lost or stuck in one term is gone in the next. If all can have
// the last certificate, voters ack those batches under the ids that they expect, as if the owners had sent them. A wrong
// guess is a fork under rule 1, so the rules above cover it.
//
// What is slow to become final is sent again, and what is missing is fetched, but no sooner than each peer's lag allows: see package lag.
//
// # Bounds
//
// A controller holds a [Reach] and a [Window] of each owner's batches and a Reach of those which came a term late, a fixed number of acks from each peer for each
// lane, and one cut for each height up to a horizon, of which about a megabyte from each peer may wait to be admitted.
// Errors from Receive are things that no honest peer does.
package lanes
