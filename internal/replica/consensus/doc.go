// Package consensus agrees on the blocks of one epoch: chained, pipelined PBFT as a pure state machine.
// It has no clock, socket, disk or goroutine, and does not know what a block's entries mean. Its host makes
// each block from the leader's cut (see package lanes), decides when the leader is late, and carries out each
// Output. Nothing that the host gets wrong about cuts can make two blocks final at one height.
//
// # Rules
//
// A quorum is 5 of 7. Blocks form a tree whose root, the base, is the newest final block.
//
//  1. Prepare. A controller in term t votes for a block of term t if it has made or checked the block
//     and its ancestors, the block is justified (rule 4), and the block descends from the last one that
//     the controller prepared in t, and from any lock of t that it started with. The vote goes to
//     everyone, once it and the blocks are on disk.
//  2. Commit. A quorum of prepare votes is a lock. A controller still in term t that has checked the
//     block votes to commit, once the lock is on disk. A quorum of commit votes is a certificate:
//     the block and its ancestors are final. A certificate counts as a lock.
//  3. Complain. A controller that finds the leader late signs a complaint, and goes on voting. A
//     quorum of complaints ends the term. So does a lock of a later term, which proves that such a
//     quorum existed. A controller never votes in a term that it has left.
//  4. Hand over. On entering a term, each controller sends the leader its highest lock. The term's
//     first cut, and so its first block, carries a quorum of handovers, and directly follows a lock as
//     high as any among them. A block is justified if it is such a first block, is locked, or is the
//     child of a justified block of its own term.
//
// A controller votes for a block only if the view at the block's parent names its own incarnation,
// and judges an opening's handovers by the same view. Blocks after an epoch's last are judged as that
// one was. One disk may hold two incarnations, and pass between them while rule 1 does not bind it: they are one voter.
//
// # Why it is safe
//
// Two locks of one term share an honest voter, so they lie on one chain. A certificate means that
// f+1 honest controllers held its lock before they left the term, and any quorum of handovers for a
// later term includes one of them. So every later opening descends from the certified block.
//
// Rule 1 has one exception. A controller whose last prepared block is no higher than the base may
// prepare the base's descendants, even if that block was a rival of the base. Were two locks of one
// term to conflict, take the pair whose higher block is lowest: their shared voter must have passed
// from one to the other through a certified block between them in height, which conflicts with the
// lower of the two and so gives a lower pair.
//
// # Bounds
//
// Nothing that a peer sends is kept without limit: votes only within the horizon and a term either
// side of the present one or the lock's, and n complaints and one handover for each member. A block is taken from a peer
// only if it was asked for, which takes a lock or f+1 prepare votes for it or a descendant. The host makes
// blocks only a little past the lock, and in a full tree only each term's first, so that a certificate can
// still be made, which clears the tree. Errors from Receive are things that no honest peer does.
package consensus
