/*
 * A liar's receipt. It is given as soon as the commit votes for a block exist, so its certificate may be on no disk. No voter here
 * ever stores one. The power of all may fail at any moment, and each honest voter then has only what it had synced.
 *
 * Whatever was certified stays on the chain. A controller that finds itself fresh has all of it: it has applied a certificate
 * as high as the locks in a quorum's answers, of which the liars' say anything. recovery.pml shows the same for a recovery.
 */

#include "rules.pml"

bit cut;

/* A lock is synced before the vote to commit leaves, so a cut loses nothing that binds. WEAK_LOCK_UNSYNCED loses the newest. */
inline cut_power() {
	printf("> the power of all fails\n");
	cut = true;
#ifdef WEAK_LOCK_UNSYNCED
	EACH(i, 0, VOTERS - 1) voter[i].lock = parent[voter[i].lock] END(i)
#endif
}

#ifdef WEAK_FEWER_ANSWERS
#define ANSWERS (NEEDED - 1)
#else
#define ANSWERS NEEDED
#endif

/* Whichever certified block i a controller has applied, if it can pass for fresh then it has every receipt's block j. */
inline check_fresh() {
	EACH(i, 0, BLOCKS)
		count = 0;
		EACH(k, 0, VOTERS - 1) count = count + (MARK(voter[k].lock) <= MARK(i)) END(k);
		EACH(j, 1, BLOCKS)
			assert(!HAS(certified, i) || count < ANSWERS || !HAS(certified, j) || DESCENDS(i, j));
#ifdef REACH_REMADE
			/* A receipt's block is made final again by a later term, after the cut. */
			assert(!(cut && HAS(certified, i) && HAS(certified, j) && parent[i] == j && term[i] > term[j]))
#endif
		END(j)
	END(i)
}

active proctype cluster() {
	byte v, b;
	atomic { grow_tree(b) };
	do
	:: atomic { step(v, b); settle(v, b); d_step { check_fresh() } }
	:: d_step { !cut -> cut_power(); check_fresh() }
	od
}
