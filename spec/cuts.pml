/*
 * One term's cuts under a lying leader, from its opening on.
 *
 * A run first picks a tree of CUTS cuts, all signed. The leader shows any of them to any voter, and a
 * voter's own tests of a cut (its tokens, its clock, which batches it finds due) pass or fail at will.
 * A voter stops its clock when a cut is confirmed, and ending a term takes the complaint of every honest
 * voter. So the promise, asserted when no step that must be taken is left, is that a leader cannot stop
 * one voter's clock without either letting all finish the block or giving all a reason to complain.
 */

#include "quorum.pml"

#ifndef CUTS
#define CUTS 3
#endif

#if defined(WEAK_NO_ECHO)
#define ECHO (N + 1)
#elif defined(WEAK_ECHO_EARLY)
#define ECHO F
#else
#define ECHO (F + 1)
#endif
#ifdef WEAK_CONFIRM_EARLY
#define CONFIRM (QUORUM - 1)
#else
#define CONFIRM QUORUM
#endif

/* Cut 0 is the lock's. Its children are openings. */
byte parent[CUTS + 1], height[CUTS + 1], ancestors[CUTS + 1], rivals[CUTS + 1];

/* The cuts that each honest voter has admitted, and so acked and forwarded. */
byte admitted[HONEST];
/* The cuts that passed some honest voter's own tests. */
byte tested = 1;
/* Whether each voter holds handovers that justify the opening that it admitted. */
bit justified[HONEST];

byte acks;
hidden byte i, j, resting, forwarded, exposed, swap, able;

inline count(c) {
	acks = 0;
	EACH(j, 0, HONEST - 1) acks = acks + HAS(admitted[j], c) END(j)
}

/* A voter admits one cut at each height. */
#define FREE(v, c) (!HAS(admitted[v], c) && (admitted[v] & rivals[c]) == 0)

#define SWAP(list) swap = list[i]; list[i] = list[j]; list[j] = swap

inline check() {
	EACH(i, 0, HONEST - 2)
		EACH(j, i + 1, HONEST - 1)
			if
			:: admitted[j] * 2 + justified[j] > admitted[i] * 2 + justified[i] ->
				printf("> (voters %d and %d swap numbers)\n", i, j);
				SWAP(admitted); SWAP(justified)
			:: else
			fi
		END(j)
	END(i);
	forwarded = 0;
#ifndef WEAK_NO_FORWARDING
	EACH(j, 0, HONEST - 1) forwarded = forwarded | admitted[j] END(j);
#endif
	resting = true;
	exposed = false;
	EACH(i, 1, CUTS)
		count(i);
		/* Each cut that is admitted has passed the tests of some honest voter. */
		assert(acks == 0 || HAS(tested, i));
		exposed = exposed || HAS(forwarded, i) && (forwarded & rivals[i]) != 0;
		EACH(j, 0, HONEST - 1) resting = resting && !(acks >= ECHO && FREE(j, i)) END(j)
	END(i);
	EACH(i, 1, CUTS)
		count(i);
		able = 0;
		EACH(j, 0, HONEST - 1) able = able + (HAS(admitted[j], i) && justified[j]) END(j);
		assert(!resting || acks + LIARS < CONFIRM || able == HONEST || exposed);
#ifdef REACH_SPLIT
		assert(!(resting && acks + LIARS >= CONFIRM && acks < HONEST));
#endif
	END(i)
}

active proctype term() {
	byte v, c;
	atomic {
		ancestors[0] = 1;
		EACH(c, 1, CUTS)
			PICK(parent[c], parent[c - 1], c - 1);
			height[c] = height[parent[c]] + 1;
			ancestors[c] = ancestors[parent[c]] | (1 << c);
			printf("> cut %d is a child of cut %d\n", c, parent[c])
		END(c);
		d_step {
			/* A cut's rivals are those off its own chain. */
			EACH(i, 1, CUTS)
				EACH(j, 1, CUTS) rivals[i] = rivals[i] | ((!HAS(ancestors[i], j) && !HAS(ancestors[j], i)) << j) END(j)
			END(i);
			EACH(i, 0, HONEST - 1) admitted[i] = 1 END(i)
		}
	};
	do
	:: atomic {
		PICK(v, 0, HONEST - 1);
		PICK(c, 1, CUTS);
		count(c);
		if
		:: d_step { FREE(v, c) && HAS(admitted[v], parent[c]) ->
			printf("> voter %d admits cut %d by its own tests\n", v, c);
			justified[v] = justified[v] || parent[c] == 0;
			admitted[v] = admitted[v] | (1 << c);
			tested = tested | (1 << c) }
		:: d_step { FREE(v, c) && acks + LIARS >= ECHO ->
			printf("> voter %d admits cut %d on the others' acks\n", v, c);
#ifndef WEAK_UNBOUND_OPENING
			/* The opening's hash covers its handovers, so they are the ones that an honest voter checked. */
			justified[v] = true;
#endif
			admitted[v] = admitted[v] | ancestors[c] }
		:: skip
		fi;
		d_step { check(); acks = 0; v = 0; c = 0 }
	}
	od
}
